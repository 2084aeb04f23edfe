#include "planner/append_distribution.h"

#include "planner/exchange_limits.h"
#include "planner/plan_tree.h"

namespace mpp {
namespace {

// Below this many rows per node, a repartition of all rows costs less than two further exchanges.
constexpr double kMinAlignedRowsPerNode = 2000;
constexpr double kMinorRowFraction = 0.05;
constexpr double kMaxRelayedRowCount = 100'000;
// More rows cost more to send than one further exchange does.
constexpr double kMaxMovedRowCount = 4000;

// Returns the columns of the append by which child `index` is distributed, or none.
std::vector<size_t> find_key_positions(const AppendOperator& append, size_t index,
                                       const Distribution& distribution) {
  const std::vector<ColumnId>& columns = append.child_columns[index];
  std::vector<size_t> positions;
  for (const ColumnList& equal_columns : distribution.hash_keys) {
    const auto column = std::ranges::find_first_of(columns, equal_columns);
    if (column == columns.end()) return {};
    positions.push_back(column - columns.begin());
  }
  return positions;
}

// Gives a few rows, such as a view's changes, the hash distribution of the largest child, so that
// the operators above need not repartition all rows. One node relays them: that takes two streams
// per node instead of one per pair of nodes.
void align_small_children(const AppendOperator& append, std::vector<Subplan>& children,
                          const CostModel& costs, const ExchangeBuilder& exchanges) {
  const auto largest = std::ranges::max_element(children, {}, &Subplan::get_row_count);
  const std::vector<size_t> positions =
      find_key_positions(append, largest - children.begin(), largest->distribution);
  if (positions.empty() ||
      largest->get_row_count() < kMinAlignedRowsPerNode * costs.get_node_count()) {
    return;
  }
  std::vector<size_t> moved_indexes;
  double moved_row_count = 0;
  for (size_t index = 0; index < children.size(); ++index) {
    if (find_key_positions(append, index, children[index].distribution) == positions) continue;
    moved_indexes.push_back(index);
    moved_row_count += children[index].get_row_count();
  }
  if (moved_row_count > kMinorRowFraction * largest->get_row_count()) return;
  for (const size_t index : moved_indexes) {
    Subplan& child = children[index];
    if (child.distribution.is_partitioned() && child.get_row_count() <= kMaxRelayedRowCount &&
        !costs.get_options().avoids_gathers) {
      exchanges.broadcast_rows(child, make_single_distribution(kAnyNode));
      propose_row_limit(child.node);
    }
    std::vector<ColumnId> keys;
    for (const size_t position : positions) keys.push_back(append.child_columns[index][position]);
    exchanges.repartition_rows(child, keys);
  }
}

// Returns the hash distribution that all children have in the same output columns, if any.
Distribution get_common_distribution(const AppendOperator& append,
                                     const std::vector<Subplan>& children) {
  std::vector<ColumnId> keys;
  for (size_t position = 0; position < children[0].distribution.hash_keys.size(); ++position) {
    for (size_t column = 0; column < append.columns.size() && keys.size() == position; ++column) {
      bool is_common = true;
      for (size_t index = 0; index < children.size(); ++index) {
        const auto& hash_keys = children[index].distribution.hash_keys;
        is_common = is_common && hash_keys.size() == children[0].distribution.hash_keys.size() &&
                    contains(hash_keys[position], append.child_columns[index][column]);
      }
      if (is_common) keys.push_back(append.columns[column]);
    }
    if (keys.size() == position) return {};
  }
  return make_hash_distribution(keys);
}

// Ignores the children with a negligible share of the rows. A change scan has no statistics, and
// its default distinct counts would make each join with a small table seem selective.
void describe_columns(const AppendOperator& append, const std::vector<Subplan>& children,
                      CardinalityEstimator& estimator) {
  const double min_row_count =
      kMinorRowFraction *
      std::ranges::max_element(children, {}, &Subplan::get_row_count)->get_row_count();
  for (size_t column = 0; column < append.columns.size(); ++column) {
    ColumnEstimate widest;
    for (size_t index = 0; index < children.size(); ++index) {
      if (children[index].get_row_count() < min_row_count) continue;
      const ColumnEstimate estimate = estimator.get_column(append.child_columns[index][column]);
      if (estimate.distinct_count > widest.distinct_count) widest = estimate;
    }
    widest.table_index.reset();
    widest.distinct_count =
        std::max(widest.distinct_count, static_cast<double>(append.child_columns.size()));
    estimator.get_column(append.columns[column]) = widest;
  }
}

Distribution choose_distribution(const AppendOperator& append, const std::vector<Subplan>& children,
                                 CardinalityEstimator& estimator, const CostModel& costs) {
  const auto is_partitioned = [](const Subplan& child) {
    return child.distribution.is_partitioned();
  };
  if (std::ranges::all_of(children, is_partitioned)) {
    return get_common_distribution(append, children);
  }
  double node_row_count = 0;
  for (const Subplan& child : children) {
    const auto is_complete_at_child = [&](const Subplan& other) {
      return other.distribution.is_complete_at(child.distribution);
    };
    if (std::ranges::all_of(children, is_complete_at_child)) return child.distribution;
    if (!child.distribution.is_on_coordinator()) node_row_count += child.get_row_count();
  }
  // Beside a view's stored rows, its changes are few. Moving those keeps the aggregation above on
  // the data nodes.
  const Subplan& largest = *std::ranges::max_element(children, {}, &Subplan::get_row_count);
  const Distribution any_node = make_single_distribution(kAnyNode);
  if (largest.get_row_count() > kMaxMovedRowCount) {
    if (is_partitioned(largest) &&
        std::ranges::count(children, any_node, &Subplan::distribution) > 0)
      return {Locus::kPartitioned};
    if ((largest.distribution == any_node || largest.distribution.locus == Locus::kReplicated) &&
        !costs.get_options().avoids_gathers && node_row_count < 2 * largest.get_row_count() &&
        costs.get_node_count() > 1)
      return any_node;
  }
  if (std::ranges::any_of(children, is_partitioned) &&
      !costs.is_gather_cheaper({node_row_count, estimator.estimate_row_bytes(append.columns)})) {
    return {Locus::kPartitioned};
  }
  return make_single_distribution(kCoordinatorIndex);
}

}  // namespace

Subplan distribute_append(PlanNode node, std::vector<Subplan> children,
                          CardinalityEstimator& estimator, const CostModel& costs,
                          const ExchangeBuilder& exchanges) {
  const auto& append = std::get<AppendOperator>(node.operation);
  describe_columns(append, children, estimator);
  align_small_children(append, children, costs, exchanges);
  Distribution distribution = choose_distribution(append, children, estimator, costs);
  double row_count = 0;
  for (size_t index = 0; index < children.size(); ++index) {
    Subplan& child = children[index];
    row_count += child.get_row_count();
    if (!distribution.is_partitioned()) {
      const bool is_gathered = child.distribution.is_partitioned();
      exchanges.broadcast_rows(child, distribution);
      if (is_gathered) propose_row_limit(child.node);
    } else if (!child.distribution.is_partitioned()) {
      exchanges.repartition_rows(child, {});
    }
    node.children[index] = std::move(child.node);
  }
  node.estimated_row_count = row_count;
  return {std::move(node), std::move(distribution), {}, row_count};
}

void limit_unsorted_branches(PlanNode& node, std::span<const SortKey> keys, int64_t row_limit) {
  // An inner sort has no effect.
  if (get_operator<ProjectOperator>(node) || get_operator<SortOperator>(node)) {
    return limit_unsorted_branches(node.children[0], keys, row_limit);
  }
  const auto* append = get_operator<AppendOperator>(node);
  for (size_t index = 0; append != nullptr && index < node.children.size(); ++index) {
    PlanNode& branch = node.children[index];
    const auto is_constant = [&](const SortKey& key) {
      const auto column = std::ranges::find(append->columns, key.column_id);
      return column != append->columns.end() &&
             find_constant(branch, append->child_columns[index][column - append->columns.begin()]);
    };
    if (!std::ranges::all_of(keys, is_constant)) continue;
    branch = make_node(LimitOperator{row_limit}, std::move(branch));
    branch.output_columns = branch.children[0].output_columns;
  }
}

}  // namespace mpp
