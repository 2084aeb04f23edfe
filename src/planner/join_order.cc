#include "planner/join_order.h"

#include <absl/container/node_hash_map.h>

#include <bit>
#include <deque>
#include <limits>

#include "common/error.h"
#include "planner/broadcast_history.h"
#include "planner/cached_broadcasts.h"
#include "planner/exchange_limits.h"
#include "planner/join_distribution.h"
#include "planner/join_step.h"

namespace mpp {
namespace {

constexpr size_t kMaxExhaustiveRelationCount = 8;
constexpr size_t kGreedyTargetCount = 6;
constexpr size_t kMaxCandidateCount = 3;
// The greedy search's estimate of what later joins will spend on one output row.
constexpr double kLaterRowCost = 10;
// The nodes cache join tables only for tables of at most about this size.
constexpr double kMaxCachedRowCount = 4e6;

constexpr double kBroadcastTolerance = 4;

// One way to compute a set of relations.
struct Candidate {
  RelationSet relations = 0;
  // Including the inputs.
  JoinDistribution method;
  // In the order of the JoinStep; null for a single relation.
  const Candidate* inputs[2] = {};
  bool is_swapped = false;
  // The relations that are cached broadcasts.
  RelationSet cached_relations = 0;
  double row_count = 0;
};

struct RelationGroup {
  RowVolume rows;
  // The cheapest first; their distributions differ.
  absl::InlinedVector<const Candidate*, kMaxCandidateCount + 1> candidates;
};

// Prefers the columns by which the side is already partitioned.
ColumnList choose_keys(const JoinStep& step, size_t side, const Distribution& distribution) {
  ColumnList keys;
  for (const KeyPair& key : step.keys) {
    keys.push_back(key.columns[side][0]);
    for (const ColumnList& equal_columns : distribution.hash_keys) {
      const auto match = std::ranges::find_first_of(key.columns[side], equal_columns);
      if (match != key.columns[side].end()) keys.back() = *match;
    }
  }
  return keys;
}

class JoinOrderSearch {
 public:
  JoinOrderSearch(JoinGraph& graph, QueryPlan& plan, CardinalityEstimator& estimator,
                  const CostModel& costs, const ExchangeBuilder& exchanges)
      : graph_(graph), plan_(plan), estimator_(estimator), costs_(costs), exchanges_(exchanges) {}

  Subplan choose_order() {
    BroadcastHistory* history = costs_.get_options().broadcast_history;
    cacheable_tables_.resize(graph_.relations.size());
    for (size_t index = 0; history != nullptr && index < cacheable_tables_.size(); ++index) {
      cacheable_tables_[index] = describe_cacheable_table(graph_, index, estimator_, costs_);
    }
    const Candidate* best = search_orders();
    // The first search assumes that the nodes have cached every cacheable table. If the best plan
    // relies on a table that they lack and that is not worth sending, the search is repeated
    // without it.
    RelationSet confirmed_relations = 0;
    while (const RelationSet unconfirmed = best->cached_relations & ~confirmed_relations) {
      const int index = std::countr_zero(unconfirmed);
      confirmed_relations |= RelationSet{1} << index;
      CacheableTable table = *cacheable_tables_[index];
      if (history->is_cached(table.cache_id)) continue;
      cacheable_tables_[index].reset();
      const Candidate* alternative = search_orders();
      const double saving = (alternative->method.cost - best->method.cost) / table.fill_cost;
      if (saving > 0 && !costs_.get_options().is_only_explained &&
          history->add_forgone_saving(table.cache_id, saving)) {
        table.caching = BroadcastCaching::kFill;
        cacheable_tables_[index] = table;
      } else {
        best = alternative;
      }
    }
    return build_subplan(*best);
  }

 private:
  // The candidates of earlier searches stay valid.
  const Candidate* search_orders() {
    groups_.clear();
    std::vector<RelationSet> components;
    for (const JoinRelation& relation : graph_.relations) {
      const RelationSet set = components.emplace_back(RelationSet{1} << components.size());
      groups_[set] = {{relation.subplan.get_row_count(), estimate_row_bytes(set)},
                      {&candidates_.emplace_back(
                          Candidate{.relations = set,
                                    .method = {.distribution = relation.subplan.distribution},
                                    .row_count = relation.subplan.get_row_count()})}};
    }
    const RelationSet all_relations = (components.back() << 1) - 1;
    if (components.size() > kMaxExhaustiveRelationCount) {
      while (components.size() > kGreedyTargetCount) {
        if (!merge_cheapest_pair(components, false) && !merge_cheapest_pair(components, true))
          break;
      }
    }
    for (const bool allows_cross_products : {false, true}) {
      search_exhaustively(components, allows_cross_products);
      if (groups_.contains(all_relations)) return groups_[all_relations].candidates[0];
    }
    throw_error(sqlstate::kInternalError, "no valid order exists for a join of {} relations",
                graph_.relations.size());
  }

  double estimate_row_bytes(RelationSet relations) {
    double byte_count = 0;
    for (const auto& [column, consumers] : graph_.column_consumers) {
      if (is_subset(column.relation, relations) && !is_subset(consumers, relations)) {
        byte_count += estimator_.get_column(column.column_id).byte_count;
      }
    }
    return byte_count;
  }

  void add_candidate(RelationGroup& group, Candidate candidate) {
    const double cost = candidate.method.cost;
    auto& candidates = group.candidates;
    if (candidates.size() == kMaxCandidateCount && candidates.back()->method.cost <= cost) return;
    const auto same_distribution = std::ranges::find_if(candidates, [&](const Candidate* other) {
      return other->method.distribution == candidate.method.distribution;
    });
    if (same_distribution != candidates.end()) {
      if ((*same_distribution)->method.cost <= cost) return;
      candidates.erase(same_distribution);
    }
    const auto position = std::ranges::find_if(
        candidates, [&](const Candidate* other) { return other->method.cost > cost; });
    candidates.insert(position, &candidates_.emplace_back(std::move(candidate)));
    if (candidates.size() > kMaxCandidateCount) candidates.pop_back();
  }

  void add_distributions(const JoinStep& step, const Candidate& left, const Candidate& right,
                         RelationGroup& group) {
    const auto make_side = [&](size_t side, const Candidate& input) {
      const Distribution& distribution = input.method.distribution;
      JoinSide result{distribution, groups_[input.relations].rows,
                      choose_keys(step, side, distribution)};
      if (input.inputs[0] == nullptr) {
        const Subplan& subplan = graph_.relations[std::countr_zero(input.relations)].subplan;
        const auto* scan = std::get_if<ScanOperator>(&subplan.node.operation);
        // The size of a table does not bound its changes.
        const bool is_table = scan != nullptr && !scan->versions.from_snapshot;
        if (is_table) result.max_row_count = subplan.domain_row_count;
        result.is_cacheable = is_table && !scan->difference &&
                              subplan.domain_row_count <= kMaxCachedRowCount &&
                              subplan.is_unique_in(result.keys);
        const auto& table = cacheable_tables_[std::countr_zero(input.relations)];
        const auto is_computed = [&](const KeyPair& key) { return key.expressions[side]; };
        if (table && result.is_cacheable && step.conditions.empty() &&
            std::ranges::none_of(step.keys, is_computed)) {
          result.cached_rows = &table->rows;
        }
      }
      if (result.keys.size() == 1 && distribution.is_partitioned()) {
        const ColumnEstimate& key = estimator_.get_column(result.keys[0]);
        if (key.statistics_table_index) {
          result.max_key_frequency = std::max(key.max_frequency, key.null_fraction);
        }
      }
      return result;
    };
    const JoinSide sides[] = {make_side(0, left), make_side(1, right)};
    for (const bool is_swapped : {false, true}) {
      const std::optional<JoinKind> kind = is_swapped ? get_swapped_kind(step.kind) : step.kind;
      if (!kind) continue;
      const JoinInput input{*kind,
                            {sides[is_swapped], sides[!is_swapped]},
                            group.rows.row_count,
                            step.is_coordinator_only()};
      enumerate_join_distributions(input, costs_, [&](JoinDistribution method) {
        method.cost += left.method.cost + right.method.cost;
        RelationSet cached_relations = left.cached_relations | right.cached_relations;
        if (method.motions[1].kind == Motion::Kind::kCachedBroadcast) {
          cached_relations |= (is_swapped ? left : right).relations;
        }
        add_candidate(group, {left.relations | right.relations,
                              std::move(method),
                              {&left, &right},
                              is_swapped,
                              cached_relations,
                              group.rows.row_count});
      });
    }
  }

  // Adds the ways to join the two sets to their union's group. Returns false if there are none.
  bool join_groups(RelationSet left, RelationSet right, bool allows_cross_products) {
    if (!groups_.contains(left) || !groups_.contains(right)) return false;
    std::optional<JoinStep> step = make_join_step(graph_, left, right);
    if (!step) {
      std::swap(left, right);
      step = make_join_step(graph_, left, right);
    }
    if (!step || (step->is_cross_product() && !allows_cross_products)) return false;
    RelationGroup& group = groups_[left | right];
    if (group.candidates.empty()) {
      group.rows = {estimate_join_row_count(graph_, estimator_, *step, groups_[left].rows.row_count,
                                            groups_[right].rows.row_count),
                    estimate_row_bytes(left | right)};
    }
    for (const Candidate* left_input : groups_[left].candidates) {
      for (const Candidate* right_input : groups_[right].candidates) {
        add_distributions(*step, *left_input, *right_input, group);
      }
    }
    return true;
  }

  bool merge_cheapest_pair(std::vector<RelationSet>& components, bool allows_cross_products) {
    const auto get_cost = [&](RelationSet set) { return groups_[set].candidates[0]->method.cost; };
    double best_score = std::numeric_limits<double>::infinity();
    RelationSet best_set = 0;
    for (const RelationSet left : components) {
      for (const RelationSet right : components) {
        const RelationSet set = left | right;
        if (left >= right ||
            (!groups_.contains(set) && !join_groups(left, right, allows_cross_products))) {
          continue;
        }
        const RelationGroup& group = groups_[set];
        const double score =
            get_cost(set) - get_cost(left) - get_cost(right) +
            kLaterRowCost * costs_.get_local_rows(group.rows.row_count,
                                                  group.candidates[0]->method.distribution);
        if (score < best_score) std::tie(best_score, best_set) = std::pair(score, set);
      }
    }
    if (best_set == 0) return false;
    std::erase_if(components, [&](RelationSet set) { return is_subset(set, best_set); });
    components.push_back(best_set);
    return true;
  }

  void search_exhaustively(const std::vector<RelationSet>& components, bool allows_cross_products) {
    // Indexed by a set of components.
    std::vector<RelationSet> unions(size_t{1} << components.size());
    for (size_t subset = 1; subset < unions.size(); ++subset) {
      const size_t rest = subset & (subset - 1);
      unions[subset] = unions[rest] | components[std::countr_zero(subset)];
      for (size_t part = rest; part != 0; part = (part - 1) & rest) {
        join_groups(unions[subset ^ part], unions[part], allows_cross_products);
      }
    }
  }

  // A join that only tests whether a key exists in `input` need not receive the key twice.
  void remove_repeated_keys(const JoinStep& step, const ColumnList& keys, Subplan& input) {
    constexpr double kMinRowsPerNode = 10'000;
    constexpr double kMaxGroupFraction = 0.9;
    const double row_count = costs_.get_local_rows(input.get_row_count(), input.distribution);
    if ((step.kind != JoinKind::kSemi && step.kind != JoinKind::kAnti &&
         step.kind != JoinKind::kMark) ||
        !step.conditions.empty() || !input.distribution.is_partitioned() ||
        row_count < kMinRowsPerNode) {
      return;
    }
    AggregateOperator distinct{.is_partial = true, .estimated_rows_per_node = row_count};
    for (const ColumnId key : keys) append_unique(distinct.keys, key);
    if (const auto& operands = step.dependent_relation->in_operands) {
      append_unique(distinct.keys, operands->second);
    }
    const double fraction = estimator_.estimate_group_count(distinct.keys, row_count) / row_count;
    if (distinct.keys.empty() || input.is_unique_in(distinct.keys) ||
        fraction > kMaxGroupFraction) {
      return;
    }
    const double output_row_count = input.get_row_count() * fraction;
    input.node = make_node(std::move(distinct), std::move(input.node));
    input.node.estimated_row_count = output_row_count;
  }

  void set_frequent_keys(ExchangeOperator& exchange, const JoinDistribution& method,
                         const Motion& motion) {
    for (const Motion& skewed : method.motions) {
      if (!skewed.spreads_frequent_keys) continue;
      exchange.frequent_key_hashes = estimator_.hash_frequent_values(
          skewed.keys[0], kFrequentKeyShare / 2 / costs_.get_node_count());
      exchange.are_frequent_rows_copied = &motion != &skewed;
    }
  }

  Subplan build_subplan(const Candidate& candidate) {
    if (candidate.inputs[0] == nullptr) {
      return std::move(graph_.relations[std::countr_zero(candidate.relations)].subplan);
    }
    const JoinStep step =
        *make_join_step(graph_, candidate.inputs[0]->relations, candidate.inputs[1]->relations);
    JoinOperator join{.kind = candidate.is_swapped ? *get_swapped_kind(step.kind) : step.kind};
    for (const JoinPredicate* condition : step.conditions)
      join.conditions.push_back(condition->expression);
    PlanNode children[2];
    for (const size_t side : {0, 1}) {
      const size_t child_index = side ^ candidate.is_swapped;
      Subplan input = build_subplan(*candidate.inputs[side]);
      const ColumnList keys = choose_keys(step, side, input.distribution);
      (child_index == 0 ? join.left_keys : join.right_keys).assign(keys.begin(), keys.end());
      std::vector<NamedExpression> projection;
      for (const KeyPair& key : step.keys) {
        if (key.expressions[side] != nullptr) {
          projection.push_back({key.columns[side][0], *key.expressions[side]});
        }
      }
      if (const JoinRelation* relation = step.dependent_relation;
          relation != nullptr && side == 0) {
        join.mark_column = relation->mark_column;
        if (const auto& operands = relation->in_operands) {
          join.in_columns = {define_column(plan_, operands->first, projection), operands->second};
        }
      }
      const Motion& motion = candidate.method.motions[child_index];
      if (motion.kind == Motion::Kind::kCachedBroadcast) {
        add_cached_broadcast(
            *cacheable_tables_[std::countr_zero(candidate.inputs[side]->relations)], exchanges_,
            input, join);
      } else if (side == 1 && motion.kind != Motion::Kind::kNone && projection.empty()) {
        remove_repeated_keys(step, keys, input);
      }
      if (motion.kind == Motion::Kind::kBroadcast) {
        const bool was_partitioned = input.distribution.is_partitioned();
        exchanges_.broadcast_rows(input, candidate.method.distribution);
        // From about that many rows on, repartitioning both sides would be faster.
        const double other_row_count = candidate.inputs[1 - side]->row_count;
        if (was_partitioned && !step.keys.empty()) {
          propose_row_limit(input.node,
                            kBroadcastTolerance * other_row_count / costs_.get_node_count());
        }
      }
      input.node = add_projection(std::move(input.node), std::move(projection));
      if (motion.kind == Motion::Kind::kRepartition) {
        exchanges_.repartition_rows(input, motion.keys);
        set_frequent_keys(*get_operator<ExchangeOperator>(input.node), candidate.method, motion);
      }
      children[child_index] = std::move(input.node);
    }
    PlanNode node = make_node(std::move(join), std::move(children[0]), std::move(children[1]));
    node.estimated_row_count = candidate.row_count;
    std::vector<Expression> filters;
    for (const JoinPredicate* filter : step.filters) filters.push_back(filter->expression);
    return {.node = add_filter(std::move(node), std::move(filters)),
            .distribution = candidate.method.distribution,
            .domain_row_count = candidate.row_count};
  }

  JoinGraph& graph_;
  QueryPlan& plan_;
  CardinalityEstimator& estimator_;
  const CostModel& costs_;
  const ExchangeBuilder& exchanges_;
  // By relation.
  std::vector<std::optional<CacheableTable>> cacheable_tables_;
  std::deque<Candidate> candidates_;
  absl::node_hash_map<RelationSet, RelationGroup> groups_;
};

}  // namespace

Subplan choose_join_order(JoinGraph& graph, QueryPlan& plan, CardinalityEstimator& estimator,
                          const CostModel& costs, const ExchangeBuilder& exchanges) {
  return JoinOrderSearch(graph, plan, estimator, costs, exchanges).choose_order();
}

}  // namespace mpp
