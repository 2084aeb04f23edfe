#include "planner/rollup_cascade.h"

#include <numeric>

#include "planner/aggregate_lowering.h"
#include "planner/column_pruning.h"

namespace mpp {
namespace {

// Each set may take a slice of its own.
constexpr size_t kMaxSetCount = 16;
constexpr size_t kMinSetCount = 3;

// The stored groups of one set.
struct StoredSet {
  // The set, in the columns of the finest aggregation.
  std::vector<ColumnId> keys;
  uint32_t plan_index = 0;
  // The shared plan's columns: one per key, followed by one per aggregate.
  std::vector<ColumnId> columns;
};

// The groups of one set. `columns` are as in StoredSet.
struct SetRows {
  PlanNode node;
  std::vector<ColumnId> columns;
};

SetRows scan_stored_set(QueryPlan& plan, const StoredSet& stored, std::span<const ColumnId> keys) {
  SharedScanOperator scan{stored.plan_index};
  for (const ColumnId key : keys) {
    scan.source_columns.push_back(
        stored.columns[std::ranges::find(stored.keys, key) - stored.keys.begin()]);
  }
  scan.source_columns.insert(scan.source_columns.end(),
                             stored.columns.begin() + std::ssize(stored.keys),
                             stored.columns.end());
  for (const ColumnId column_id : scan.source_columns) {
    scan.columns.push_back(plan.add_column(plan.column_types[column_id]));
  }
  return {{scan}, scan.columns};
}

void combine_groups(QueryPlan& plan, SetRows& rows, std::span<const Aggregate> aggregates) {
  const size_t key_count = rows.columns.size() - aggregates.size();
  AggregateOperator grouping{.keys = rows.columns, .is_partial = true};
  grouping.keys.resize(key_count);
  for (size_t index = 0; index < aggregates.size(); ++index) {
    Aggregate& combining = grouping.aggregates.emplace_back(aggregates[index]);
    combining.column_id = split_aggregate(plan, combining).column_id;
    combining.argument = std::exchange(rows.columns[key_count + index], combining.column_id);
  }
  rows.node = make_node(std::move(grouping), std::move(rows.node));
}

// Adds `rows` to `append`, whose columns are the set keys, the set index and the aggregates.
void add_branch(QueryPlan& plan, const ExpandOperator& expand, size_t set_index, SetRows rows,
                PlanNode& append) {
  const std::vector<ColumnId>& set = expand.sets[set_index];
  std::vector<ColumnId>& columns =
      get_operator<AppendOperator>(append)->child_columns.emplace_back();
  std::vector<NamedExpression> constants;
  for (const ColumnId key : expand.keys) {
    const auto position = std::ranges::find(set, key);
    columns.push_back(
        position != set.end()
            ? rows.columns[position - set.begin()]
            : define_column(plan, make_constant({}, plan.column_types[key]), constants));
  }
  columns.push_back(define_column(
      plan,
      make_constant(static_cast<int64_t>(set_index), plan.column_types[expand.set_index_column]),
      constants));
  columns.insert(columns.end(), rows.columns.begin() + std::ssize(set), rows.columns.end());
  append.children.push_back(add_projection(std::move(rows.node), std::move(constants)));
}

}  // namespace

bool can_cascade_grouping_sets(PlanNode& node) {
  const auto& expand = std::get<ExpandOperator>(node.operation);
  const auto* finest = get_operator<AggregateOperator>(node.children[0]);
  return finest != nullptr && finest->is_partial && expand.keys == finest->keys &&
         expand.sets.size() >= kMinSetCount && expand.sets.size() <= kMaxSetCount &&
         std::ranges::find_first_of(node.output_columns, expand.keys) == node.output_columns.end();
}

PlanNode cascade_grouping_sets(QueryPlan& plan, const ExpandOperator& expand,
                               const AggregateOperator& finest, uint32_t plan_index,
                               const std::vector<ColumnId>& output_columns) {
  std::vector<StoredSet> stored_sets{{finest.keys, plan_index, finest.keys}};
  AppendOperator append{expand.set_keys};
  append.columns.push_back(expand.set_index_column);
  for (const Aggregate& aggregate : finest.aggregates) {
    stored_sets[0].columns.push_back(aggregate.column_id);
    append.columns.push_back(aggregate.column_id);
  }
  PlanNode result{std::move(append)};
  std::vector<size_t> set_indexes(expand.sets.size());
  std::iota(set_indexes.begin(), set_indexes.end(), 0);
  std::ranges::stable_sort(set_indexes, std::greater(),
                           [&](size_t index) { return expand.sets[index].size(); });
  for (const size_t set_index : set_indexes) {
    const std::vector<ColumnId>& set = expand.sets[set_index];
    const StoredSet& superset =
        *std::find_if(stored_sets.rbegin(), stored_sets.rend(),
                      [&](const StoredSet& stored) { return contains_all(stored.keys, set); });
    SetRows rows = scan_stored_set(plan, superset, set);
    const bool is_coarser = set.size() < superset.keys.size();
    if (is_coarser) combine_groups(plan, rows, finest.aggregates);
    if (is_coarser && std::ranges::any_of(expand.sets, [&](const auto& other) {
          return other.size() < set.size() && contains_all(set, other);
        })) {
      prune_columns(rows.node, rows.columns);
      stored_sets.push_back({set, static_cast<uint32_t>(plan.shared_plans.size()), rows.columns});
      plan.shared_plans.push_back({std::move(rows.node)});
      rows = scan_stored_set(plan, stored_sets.back(), set);
    }
    add_branch(plan, expand, set_index, std::move(rows), result);
  }
  prune_columns(result, output_columns);
  return result;
}

}  // namespace mpp
