#include "planner/physical_planner.h"

#include <absl/cleanup/cleanup.h>

#include <limits>

#include "common/error.h"
#include "planner/aggregate_lowering.h"
#include "planner/append_distribution.h"
#include "planner/derived_keys.h"
#include "planner/exchange_limits.h"
#include "planner/join_order.h"
#include "planner/range_windows.h"
#include "planner/rollup_cascade.h"
#include "planner/scan_distribution.h"
#include "planner/shared_plans.h"
#include "planner/window_rewrites.h"

namespace mpp {
namespace {

// The coordinator sorts or stores fewer rows in about the time that the extra messages take.
constexpr double kMinParallelSortRowCount = 20'000;

// What the consumer of a subplan needs.
struct Requirement {
  bool is_order_preserved = false;
  // No more rows than this are read.
  std::optional<int64_t> row_limit;
  // The consumer needs no exchange if the rows are partitioned by one of these columns.
  std::vector<ColumnId> grouping_keys;
  // All rows go to the coordinator, sorted by these keys.
  std::vector<SortKey> merge_keys;
};

// The columns of a scan, which a unique key among them determines.
struct FunctionalDependency {
  std::vector<ColumnId> key;
  std::vector<ColumnId> columns;
};

class PhysicalPlanner {
 public:
  PhysicalPlanner(QueryPlan& plan, const OptimizerInput& input)
      : plan_(plan),
        input_(input),
        estimator_(plan, input),
        costs_(input),
        exchanges_(input.node_count) {}

  PlanNode plan_root(PlanNode root) {
    Subplan subplan = plan_node(std::move(root), {.is_order_preserved = true});
    exchanges_.gather_to_coordinator(subplan);
    assign_receivers(subplan.node, {kCoordinatorIndex});
    return std::move(subplan.node);
  }

 private:
  Subplan plan_node(PlanNode node, Requirement requirement = {}) {
    std::vector<ColumnId> output_columns = node.output_columns;
    Subplan subplan =
        std::visit([&](auto& operation) { return plan_operator(operation, node, requirement); },
                   node.operation);
    subplan.node.output_columns = std::move(output_columns);
    return subplan;
  }

  static void add_operator(Subplan& subplan, Operator operation, double row_count) {
    subplan.node = make_node(std::move(operation), std::move(subplan.node));
    subplan.node.estimated_row_count = std::max(row_count, 1.0);
  }

  Subplan plan_operator(ScanOperator& scan, PlanNode& /*node*/, Requirement /*requirement*/) {
    Subplan subplan = distribute_scan(plan_, std::move(scan), input_, estimator_);
    for (const std::vector<ColumnId>& key : subplan.unique_keys) {
      dependencies_.push_back({key, get_defined_columns(subplan.node.operation)});
    }
    return subplan;
  }

  Subplan plan_leaf(PlanNode& node, double row_count, Distribution distribution) {
    node.estimated_row_count = row_count = std::max(row_count, 1.0);
    for (const ColumnId column_id : get_defined_columns(node.operation)) {
      estimator_.describe_column(column_id, row_count);
    }
    return {std::move(node), std::move(distribution), {}, row_count};
  }

  Subplan plan_operator(ValuesOperator& values, PlanNode& node, Requirement /*requirement*/) {
    // The plan travels to every node, so long lists are cheaper to send as rows.
    constexpr size_t kMaxReplicatedRowCount = 1000;
    const size_t row_count = values.rows.size();
    return plan_leaf(node, static_cast<double>(row_count),
                     row_count <= kMaxReplicatedRowCount
                         ? Distribution{Locus::kConstant}
                         : make_single_distribution(kCoordinatorIndex));
  }

  Subplan plan_operator(PostgresScanOperator& /*scan*/, PlanNode& node,
                        Requirement /*requirement*/) {
    return plan_leaf(node, node.estimated_row_count, make_single_distribution(kCoordinatorIndex));
  }

  // Records the properties of the planned shared plan `plan_index`, and stores its tree.
  void finish_shared_plan(uint32_t plan_index, Subplan subplan) {
    if (subplan.distribution.locus == Locus::kConstant) exchanges_.restrict_to_one_node(subplan);
    const double row_count = subplan.get_row_count();
    plan_.shared_plans[plan_index].root = std::exchange(subplan.node, {});
    subplan.node.estimated_row_count = row_count;
    shared_subplans_[plan_index] = std::move(subplan);
  }

  uint32_t add_shared_plan(Subplan subplan) {
    const auto plan_index = static_cast<uint32_t>(plan_.shared_plans.size());
    plan_.shared_plans.emplace_back();
    finish_shared_plan(plan_index, std::move(subplan));
    return plan_index;
  }

  Subplan plan_operator(SharedScanOperator& scan, PlanNode& /*node*/, Requirement /*requirement*/) {
    if (!shared_subplans_.contains(scan.plan_index)) {
      finish_shared_plan(scan.plan_index,
                         plan_node(std::move(plan_.shared_plans[scan.plan_index].root)));
    }
    const Subplan& shared = shared_subplans_.at(scan.plan_index);
    return describe_shared_scan(std::move(scan), shared, estimator_);
  }

  Subplan plan_operator(UnnestOperator& unnest, PlanNode& node, Requirement requirement) {
    constexpr double kResultsPerRow = 10;
    Subplan subplan = plan_node(std::move(node.children[0]), {requirement.is_order_preserved});
    if (is_coordinator_only(unnest.call)) exchanges_.gather_to_coordinator(subplan);
    const double row_count = subplan.get_row_count() * kResultsPerRow;
    for (const ColumnId column_id : unnest.columns) {
      estimator_.describe_column(column_id, subplan.get_row_count());
    }
    add_operator(subplan, std::move(unnest), row_count);
    subplan.unique_keys.clear();
    return subplan;
  }

  // The nodes can evaluate a volatile expression only if each row is on one of them.
  static bool needs_gather(const Subplan& subplan, const Expression& expression) {
    return subplan.distribution.is_partitioned() ? has_coordinator_call(expression)
                                                 : is_coordinator_only(expression);
  }

  Subplan plan_operator(FilterOperator& filter, PlanNode& node, Requirement requirement) {
    Subplan subplan = plan_node(std::move(node.children[0]), {requirement.is_order_preserved});
    // The conjuncts that the nodes can evaluate reduce the rows before the others need a gather.
    const auto rest =
        std::ranges::stable_partition(filter.filters, std::not_fn(is_coordinator_only));
    for (const std::span<Expression> part :
         {std::span(filter.filters.begin(), rest.begin()), std::span(rest)}) {
      if (part.empty()) continue;
      if (std::ranges::any_of(part, std::bind_front(needs_gather, std::cref(subplan))))
        exchanges_.gather_to_coordinator(subplan);
      add_operator(subplan, FilterOperator{{part.begin(), part.end()}},
                   subplan.get_row_count() * estimator_.estimate_selectivity(part));
    }
    return subplan;
  }

  void add_expressions(Subplan& subplan, ProjectOperator project) {
    const double row_count = subplan.get_row_count();
    bool is_gathered = false;
    for (const auto& [column_id, expression] : project.expressions) {
      estimator_.describe_expression(column_id, expression, row_count);
      is_gathered |= needs_gather(subplan, expression);
    }
    if (is_gathered && subplan.distribution.is_partitioned()) {
      // Constants and copies of columns would only widen the gathered rows.
      const auto node_part =
          std::ranges::stable_partition(project.expressions, [](const NamedExpression& named) {
            return has_coordinator_call(named.expression) || named.expression.arguments.empty();
          });
      if (!node_part.empty())
        add_operator(subplan, ProjectOperator{{node_part.begin(), node_part.end()}}, row_count);
      project.expressions.erase(node_part.begin(), node_part.end());
    }
    if (is_gathered) exchanges_.gather_to_coordinator(subplan);
    add_operator(subplan, std::move(project), row_count);
  }

  Subplan plan_operator(ProjectOperator& project, PlanNode& node, Requirement requirement) {
    Subplan subplan = plan_node(std::move(node.children[0]), requirement);
    add_expressions(subplan, std::move(project));
    return subplan;
  }

  Subplan plan_operator(JoinOperator& /*join*/, PlanNode& node, Requirement /*requirement*/) {
    JoinGraph graph = build_join_graph(plan_, estimator_, std::move(node), [&](PlanNode relation) {
      return plan_node(std::move(relation));
    });
    Subplan subplan = choose_join_order(graph, plan_, estimator_, costs_, exchanges_);
    for (ProjectOperator& project : graph.deferred_projections) {
      add_expressions(subplan, std::move(project));
    }
    return subplan;
  }

  bool can_spread_rows(ColumnId key) {
    constexpr double kMinValuesPerNode = 1000;
    // Of a node's share of the rows.
    constexpr double kMaxValueShare = 0.5;
    const ColumnEstimate& estimate = estimator_.get_column(key);
    return estimate.distinct_count >= kMinValuesPerNode * input_.node_count &&
           estimate.null_fraction < 0.01 &&
           estimate.max_frequency * input_.node_count <= kMaxValueShare;
  }

  // Brings the rows that are equal in `keys` to the same process.
  void group_rows(Subplan& subplan, std::span<const ColumnId> keys, double row_bytes,
                  std::span<const ColumnId> preferred_keys = {}) {
    if (subplan.distribution.is_grouped_by(keys)) return;
    if (keys.empty()) return exchanges_.gather_to_coordinator(subplan);
    if (costs_.is_gather_cheaper({subplan.get_row_count(), row_bytes})) {
      exchanges_.gather_to_coordinator(subplan);
      return propose_row_limit(subplan.node);
    }
    // One key with enough values spreads the rows, is cheaper to hash, and suits later operators.
    // If it is a string, each of its values goes to only one receiver, once per message.
    const auto get_rank = [&](ColumnId key) {
      return std::tuple(can_spread_rows(key), contains(preferred_keys, key),
                        get_physical_type(plan_.column_types[key].id) == PhysicalType::kString,
                        estimator_.get_column(key).distinct_count);
    };
    const auto best_key = std::ranges::max_element(keys, {}, get_rank);
    if (can_spread_rows(*best_key)) keys = {best_key, 1};
    exchanges_.repartition_rows(subplan, keys);
  }

  // Turns the keys that a unique key among them determines into aggregates. Returns the projection
  // that gives them their column ids back.
  ProjectOperator remove_dependent_keys(AggregateOperator& grouping) {
    ProjectOperator renames;
    for (const auto& [key, columns] : dependencies_) {
      if (!contains_all(grouping.keys, key)) continue;
      std::erase_if(grouping.keys, [&](ColumnId column_id) {
        if (contains(key, column_id) || !contains(columns, column_id)) return false;
        const ColumnId value = plan_.add_column(plan_.column_types[column_id]);
        estimator_.get_column(value) = ColumnEstimate(estimator_.get_column(column_id));
        grouping.aggregates.push_back({value, AggregateFunction::kAnyValue, column_id});
        renames.expressions.push_back({column_id, make_column(plan_, value)});
        return true;
      });
    }
    return renames;
  }

  // The binder merges equal rows below percentiles. A selection is so cheap that this pays only if
  // most rows disappear, or the table stays in the cache. Otherwise `grouping` reads the rows.
  void remove_costly_merging(AggregateOperator& grouping, PlanNode& input) const {
    constexpr double kMaxRemainingFraction = 0.1;
    constexpr double kCachedGroupCount = 20'000;
    const auto* partial = get_operator<AggregateOperator>(input);
    if (partial == nullptr || !partial->is_partial ||
        input.estimated_row_count <=
            std::max(kCachedGroupCount * input_.node_count,
                     kMaxRemainingFraction * input.children[0].estimated_row_count)) {
      return;
    }
    std::vector<Aggregate> aggregates;
    for (Aggregate aggregate : grouping.aggregates) {
      const auto source = std::ranges::find(
          partial->aggregates, aggregate.is_holistic() ? aggregate.weight : aggregate.argument,
          &Aggregate::column_id);
      if (source == partial->aggregates.end() || aggregate.filter) return;
      aggregate.weight.reset();
      aggregates.push_back(aggregate.is_holistic() ? aggregate : *source);
      aggregates.back().column_id = aggregate.column_id;
    }
    grouping.aggregates = std::move(aggregates);
    input = PlanNode(std::move(input.children[0]));
  }

  Subplan plan_operator(AggregateOperator& grouping, PlanNode& node, Requirement requirement) {
    if (ProjectOperator derived = remove_derived_keys(grouping, node);
        !derived.expressions.empty()) {
      Subplan subplan = plan_node(std::move(node), std::move(requirement));
      add_expressions(subplan, std::move(derived));
      return subplan;
    }
    Subplan subplan = plan_node(std::move(node.children[0]), {.grouping_keys = grouping.keys});
    if (is_holistic(grouping)) remove_costly_merging(grouping, subplan.node);
    const double row_count = subplan.get_row_count();
    const double group_count = estimator_.estimate_group_count(grouping.keys, row_count);
    const double row_bytes = estimator_.estimate_row_bytes(node.output_columns);
    for (const Aggregate& aggregate : grouping.aggregates) {
      estimator_.describe_column(aggregate.column_id, group_count);
      // Replicas can differ in row order, which decides these results.
      if (aggregate.function == AggregateFunction::kAnyValue ||
          aggregate.function == AggregateFunction::kConcatenate ||
          is_float(plan_.column_types[aggregate.column_id].id)) {
        exchanges_.restrict_to_one_node(subplan);
      }
    }
    const double partial_count =
        subplan.distribution.is_grouped_by(grouping.keys)
            ? group_count
            : input_.node_count *
                  estimator_.estimate_group_count(grouping.keys, row_count / input_.node_count);
    const double rows_per_node = costs_.get_local_rows(row_count, subplan.distribution);
    if (grouping.is_partial) {
      grouping.estimated_rows_per_node = rows_per_node;
      add_operator(subplan, std::move(grouping), partial_count);
      subplan.unique_keys.clear();
      return subplan;
    }
    ProjectOperator renames = remove_dependent_keys(grouping);
    if (is_holistic(grouping)) {
      group_rows(subplan, grouping.keys, estimator_.estimate_row_bytes(subplan.node.output_columns),
                 requirement.grouping_keys);
    } else if (!subplan.distribution.is_grouped_by(grouping.keys)) {
      AggregateOperator partial{
          .keys = grouping.keys, .is_partial = true, .estimated_rows_per_node = rows_per_node};
      for (Aggregate& aggregate : grouping.aggregates) {
        partial.aggregates.push_back(split_aggregate(plan_, aggregate));
      }
      add_operator(subplan, std::move(partial), partial_count);
      group_rows(subplan, grouping.keys, row_bytes, requirement.grouping_keys);
    }
    for (const ColumnId key : grouping.keys)
      estimator_.get_column(key).statistics_table_index.reset();
    subplan.unique_keys = {grouping.keys};
    subplan.domain_row_count = group_count;
    add_operator(subplan, std::move(grouping), group_count);
    subplan.node = add_projection(std::move(subplan.node), std::move(renames.expressions));
    return subplan;
  }

  Subplan plan_operator(ExpandOperator& expand, PlanNode& node, Requirement /*requirement*/) {
    // Fewer groups are copied faster than they are stored.
    constexpr double kMinCascadedGroupCount = 30'000;
    const std::optional<AggregateOperator> finest =
        can_cascade_grouping_sets(node)
            ? std::optional(*get_operator<AggregateOperator>(node.children[0]))
            : std::nullopt;
    Subplan subplan = plan_node(std::move(node.children[0]));
    if (finest && subplan.distribution.is_partitioned() &&
        subplan.get_row_count() >= kMinCascadedGroupCount * input_.node_count) {
      const uint32_t plan_index = add_shared_plan(std::move(subplan));
      return plan_node(
          cascade_grouping_sets(plan_, expand, *finest, plan_index, node.output_columns));
    }
    const auto set_count = static_cast<double>(expand.sets.size());
    for (size_t index = 0; index < expand.keys.size(); ++index) {
      estimator_.get_column(expand.set_keys[index]) =
          ColumnEstimate(estimator_.get_column(expand.keys[index]));
      estimator_.get_column(expand.set_keys[index]).null_fraction = 1 / set_count;
    }
    estimator_.describe_column(expand.set_index_column, set_count);
    add_operator(subplan, std::move(expand), subplan.get_row_count() * set_count);
    subplan.unique_keys.clear();
    return subplan;
  }

  static double limit_row_count(const Subplan& subplan, std::optional<int64_t> row_limit,
                                double process_count) {
    if (!row_limit) return subplan.get_row_count();
    return std::min(subplan.get_row_count(), static_cast<double>(*row_limit) * process_count);
  }

  // Sorts many rows on the data nodes, and merges them on the coordinator. Returns false, with no
  // effect, if the coordinator should sort them.
  bool gather_sorted_rows(Subplan& subplan, const SortOperator& sort) {
    const double row_count = limit_row_count(subplan, sort.row_limit, input_.node_count);
    if (row_count < kMinParallelSortRowCount || subplan.distribution.locus == Locus::kConstant ||
        subplan.distribution.is_on_coordinator()) {
      return false;
    }
    add_operator(subplan, sort, row_count);
    exchanges_.gather_to_coordinator(subplan);
    get_operator<ExchangeOperator>(subplan.node)->merge_keys = sort.keys;
    return true;
  }

  Subplan plan_operator(SortOperator& sort, PlanNode& node, Requirement requirement) {
    if (requirement.row_limit) {
      limit_unsorted_branches(node.children[0], sort.keys, *requirement.row_limit);
    }
    Requirement input_requirement;
    if (requirement.is_order_preserved && !requirement.row_limit &&
        !input_.options.is_result_stored) {
      input_requirement.merge_keys = sort.keys;
    }
    Subplan subplan = plan_node(std::move(node.children[0]), std::move(input_requirement));
    const bool is_sorted =
        subplan.distribution.is_on_coordinator() && is_sorted_by_window(subplan.node, sort.keys);
    if ((is_sorted || !requirement.is_order_preserved) && !sort.row_limit) return subplan;
    const std::optional<int64_t> own_limit = sort.row_limit;
    if (!sort.row_limit) sort.row_limit = requirement.row_limit;
    if (!own_limit && gather_sorted_rows(subplan, sort)) return subplan;
    if (sort.row_limit && !subplan.distribution.is_on_coordinator()) {
      add_operator(subplan, sort, limit_row_count(subplan, sort.row_limit, input_.node_count));
    }
    exchanges_.gather_to_coordinator(subplan);
    add_operator(subplan, sort, limit_row_count(subplan, sort.row_limit, 1));
    return subplan;
  }

  Subplan plan_operator(LimitOperator& limit, PlanNode& node, Requirement requirement) {
    if (!limit.row_limit && limit.offset == 0)
      return plan_node(std::move(node.children[0]), requirement);
    std::optional<int64_t> input_limit;
    if (limit.row_limit && *limit.row_limit <= std::numeric_limits<int64_t>::max() - limit.offset) {
      input_limit = *limit.row_limit + limit.offset;
    }
    Subplan subplan = plan_node(std::move(node.children[0]), {true, input_limit});
    exchanges_.restrict_to_one_node(subplan);
    if (subplan.distribution.is_partitioned()) {
      if (input_limit) {
        add_operator(subplan, LimitOperator{input_limit},
                     limit_row_count(subplan, input_limit, input_.node_count));
      }
      exchanges_.gather_to_coordinator(subplan);
    }
    add_operator(subplan, limit, limit_row_count(subplan, limit.row_limit, 1));
    return subplan;
  }

  // Adds a filter for the window's rank limit if it is estimated to drop most rows.
  void add_rank_filter(Subplan& subplan, const WindowOperator& window) {
    const double row_count = subplan.get_row_count();
    if (!window.rank_limit || row_count < kMinParallelSortRowCount) return;
    const double process_count =
        subplan.distribution.is_grouped_by(window.partition_keys) ? 1 : input_.node_count;
    const double kept_count =
        *window.rank_limit * process_count *
        estimator_.estimate_group_count(window.partition_keys, row_count / process_count);
    if (kept_count > row_count / 2) return;
    add_operator(
        subplan,
        RankFilterOperator{window.partition_keys, window.order_keys[0], *window.rank_limit},
        kept_count);
  }

  // Returns whether a rewrite of the window is faster than sorting each partition on one node.
  bool has_large_partition(const Subplan& subplan, const WindowOperator& window, bool is_total) {
    // A join with the totals needs no exchange and no sort of the rows.
    constexpr double kMinRowsPerTotal = 100;
    // The ranges cost about as much as this many sorts.
    constexpr double kRangeCostFactor = 2;
    const std::vector<ColumnId>& keys = window.partition_keys;
    if (keys.empty()) return true;
    const auto is_opaque = [&](ColumnId key) {
      return plan_.column_types[key].id == TypeId::kOpaque;
    };
    if (is_in_window_rewrite_ || std::ranges::any_of(keys, is_opaque)) return false;
    const double group_count = estimator_.estimate_group_count(keys, subplan.get_row_count());
    const ColumnEstimate& key = estimator_.get_column(keys[0]);
    double largest_share = 1 / group_count;
    if (keys.size() == 1 && key.statistics_table_index)
      largest_share = std::max({largest_share, key.max_frequency, key.null_fraction});
    return largest_share * input_.node_count >= kRangeCostFactor ||
           (is_total &&
            group_count * input_.node_count * kMinRowsPerTotal <= subplan.get_row_count());
  }

  Subplan plan_operator(WindowOperator& window, PlanNode& node, Requirement requirement) {
    // The coordinator evaluates fewer rows in the time that the extra slices take.
    constexpr double kMinRangePartitionedRowCount = 300'000;
    std::optional<int64_t> reach;
    const bool is_unsorted = !is_sorted_by_window(node, requirement.merge_keys);
    if (!window.rank_limit && is_unsorted)
      reach = find_window_reach(plan_, window, node.children[0]);
    const bool is_total = is_total_window(
        window, input_.has_task_row_numbers && (is_unsorted || requirement.merge_keys.empty()));
    Subplan subplan = plan_node(std::move(node.children[0]));
    exchanges_.restrict_to_one_node(subplan);
    const double row_bytes = estimator_.estimate_row_bytes(subplan.node.output_columns);
    const double min_row_count = reach || !window.partition_keys.empty()
                                     ? kMinRangePartitionedRowCount
                                     : kMinParallelSortRowCount;
    const bool can_stay_on_nodes = (reach || is_total) && subplan.distribution.is_partitioned() &&
                                   has_large_partition(subplan, window, is_total);
    if (can_stay_on_nodes &&
        (subplan.get_row_count() >= min_row_count || input_.options.avoids_gathers)) {
      std::vector<ColumnId> columns = subplan.node.output_columns;
      if (ProjectOperator numbers{reach ? std::vector<NamedExpression>()
                                        : number_task_rows(plan_, window)};
          !numbers.expressions.empty()) {
        for (const NamedExpression& named : numbers.expressions) {
          columns.push_back(named.column_id);
          estimator_.describe_column(named.column_id, input_.node_count);
        }
        add_operator(subplan, std::move(numbers), subplan.get_row_count());
        subplan.node.output_columns = columns;
      }
      const SharedScanOperator rows{add_shared_plan(std::move(subplan)), columns, columns};
      const absl::Cleanup restore = [this, was = std::exchange(is_in_window_rewrite_, true)] {
        is_in_window_rewrite_ = was;
      };
      return plan_node(
          reach ? partition_window_by_range(plan_, window, *reach, rows, node.output_columns)
                : join_window_totals(plan_, window, rows, node.output_columns));
    }
    add_rank_filter(subplan, window);
    if (window.partition_keys.empty() && !window.order_keys.empty()) {
      window.is_input_sorted = is_sorted_by_window(subplan.node, window.order_keys) ||
                               gather_sorted_rows(subplan, {window.order_keys});
    }
    if (!subplan.distribution.is_grouped_by(window.partition_keys)) {
      group_rows(subplan, window.partition_keys, row_bytes);
      add_rank_filter(subplan, window);
    }
    if (can_stay_on_nodes && window.partition_keys.empty())
      propose_row_limit(subplan.node, 2 * min_row_count);
    add_operator(subplan, std::move(window), subplan.get_row_count());
    return subplan;
  }

  Subplan plan_operator(AppendOperator& /*append*/, PlanNode& node, Requirement /*requirement*/) {
    std::vector<Subplan> children;
    for (PlanNode& child : node.children) children.push_back(plan_node(std::move(child)));
    return distribute_append(std::move(node), std::move(children), estimator_, costs_, exchanges_);
  }

  template <typename AddedOperator>
    requires std::same_as<AddedOperator, ExchangeOperator> ||
             std::same_as<AddedOperator, RankFilterOperator> ||
             std::same_as<AddedOperator, CopyScanOperator> ||
             std::same_as<AddedOperator, ClaimOperator> ||
             std::same_as<AddedOperator, WriteOperator> ||
             std::same_as<AddedOperator, ExportOperator> ||
             std::same_as<AddedOperator, EncodeOperator>
  static Subplan plan_operator(AddedOperator& /*operation*/, PlanNode& node,
                               const Requirement& /*requirement*/) {
    throw_error(sqlstate::kInternalError, "operator type {} is not valid in the optimizer's input",
                node.operation.index());
  }

  QueryPlan& plan_;
  const OptimizerInput& input_;
  CardinalityEstimator estimator_;
  CostModel costs_;
  ExchangeBuilder exchanges_;
  std::vector<FunctionalDependency> dependencies_;
  bool is_in_window_rewrite_ = false;
  // By index of the shared plan; their trees are in `plan_`.
  absl::flat_hash_map<uint32_t, Subplan> shared_subplans_;
};

}  // namespace

PlanNode distribute_plan(QueryPlan& plan, PlanNode root, const OptimizerInput& input) {
  return PhysicalPlanner(plan, input).plan_root(std::move(root));
}

}  // namespace mpp
