#include "planner/group_joins.h"

#include "common/hash.h"
#include "execution/group_join/supported_aggregations.h"
#include "execution/join/chunk_rows.h"
#include "execution/pipeline/columns.h"
#include "planner/plan_tree.h"
#include "planner/scan_distribution.h"

namespace mpp {
namespace {

// A smaller table has no segment with a dictionary of its key that is worth the setup.
constexpr double kMinTableRowCount = 100'000;
// The bits of one state.
constexpr double kMaxCombinationCount = 64;

// Returns whether `aggregate` of a single row is that row's argument.
bool is_identity(const QueryPlan& plan, const Aggregate& aggregate) {
  using enum AggregateFunction;
  const AggregateFunction function = aggregate.function;
  return (function == kSum || function == kMin || function == kMax || function == kAnyValue) &&
         !aggregate.filter &&
         plan.column_types[aggregate.argument.value()].id ==
             plan.column_types[aggregate.column_id].id;
}

// Lets a join of two group-joins match their slots instead of their keys.
void share_key_space(PlanNode& node, const JoinOperator& join) {
  if (join.left_keys.size() != 1) return;
  const GroupJoin* left = find_group_join(node.children[0], join.left_keys[0]);
  const GroupJoin* right = find_group_join(node.children[1], join.right_keys[0]);
  if (left == nullptr || right == nullptr) return;
  visit_plan(node.children[1], [&, old_id = right->key_space_id](PlanNode& part) {
    auto* grouping = get_operator<AggregateOperator>(part);
    if (grouping != nullptr && grouping->group_join && grouping->group_join->key_space_id == old_id)
      grouping->group_join->key_space_id = left->key_space_id;
  });
}

class GroupJoinPlanner {
 public:
  GroupJoinPlanner(QueryPlan& plan, const OptimizerInput& input) : plan_(plan), input_(input) {}

  // `parent` is null for a root.
  void plan_subtree(PlanNode& node, PlanNode* parent) {
    for (PlanNode& child : node.children) plan_subtree(child, &node);
    if (const auto* join = get_operator<JoinOperator>(node)) return share_key_space(node, *join);
    auto* grouping = get_operator<AggregateOperator>(node);
    if (grouping == nullptr || grouping->is_partial || grouping->keys.empty() ||
        try_replace_by_projection(node, *grouping)) {
      return;
    }
    AggregateOperator* outer =
        parent != nullptr ? get_operator<AggregateOperator>(*parent) : nullptr;
    for (const ColumnId key : grouping->keys) {
      if (!can_group_join(plan_, *grouping, key)) continue;
      const bool has_other_keys = grouping->keys.size() > 1;
      const bool is_grouped_by_other_keys = outer != nullptr && !contains(outer->keys, key) &&
                                            outer->keys.size() + 1 == grouping->keys.size();
      const bool has_few_combinations =
          !has_other_keys ||
          (is_grouped_by_other_keys &&
           parent->estimated_row_count <=
               kMaxCombinationCount * (outer->is_partial ? input_.node_count : 1));
      const std::optional<uint64_t> key_space_id = find_key_space(node.children[0], key);
      const auto [is_enabled, is_forced, caches_blocks] = input_.group_joins;
      if (!(key_space_id && has_few_combinations) && !is_forced) continue;
      // A forced plan also prefers a distribution key.
      if (grouping->group_join && !key_space_id) continue;
      grouping->group_join = {.key = key,
                              .key_space_id = key_space_id.value_or(0),
                              .caches_blocks = caches_blocks,
                              .is_forced = is_forced};
    }
    if (grouping->group_join && outer != nullptr) fuse_distinct_count(node, *outer);
  }

 private:
  // Returns an id for the table's column if `key` is the distribution key of a large table that
  // `node` streams.
  std::optional<uint64_t> find_key_space(PlanNode& node, ColumnId key) const {
    if (!contains(node.output_columns, key)) return std::nullopt;
    if (const auto* scan = get_operator<ScanOperator>(node)) {
      const TableInfo& table = input_.tables.at(scan->table_index);
      std::span<const ColumnNumber> numbers = table.distribution_columns;
      if (scan->difference && !input_.copy_keys.at(scan->difference->plan_index).empty())
        numbers = input_.copy_keys[scan->difference->plan_index];
      if (find_scan_columns(*scan, numbers) != std::vector{key} ||
          (table.row_count < kMinTableRowCount && !input_.group_joins.is_forced)) {
        return std::nullopt;
      }
      return hash_integer(scan->storage_id) + numbers.front();
    }
    if (const auto* append = get_operator<AppendOperator>(node)) {
      const size_t column_index = find_column_index(append->columns, key);
      for (size_t index = 0; index < node.children.size(); ++index) {
        const ColumnId child_key = append->child_columns[index][column_index];
        if (const auto id = find_key_space(node.children[index], child_key)) return id;
      }
    } else if (const auto* project = get_operator<ProjectOperator>(node)) {
      const std::optional<ColumnId> child_key = find_projected_column(*project, key);
      if (child_key) return find_key_space(node.children[0], *child_key);
    } else if (get_operator<FilterOperator>(node) || get_operator<JoinOperator>(node)) {
      return find_key_space(node.children[0], key);
    }
    return std::nullopt;
  }

  // Lets the group-join `node` count its keys, if that is all that `outer` does with them.
  void fuse_distinct_count(PlanNode& node, AggregateOperator& outer) {
    auto& grouping = std::get<AggregateOperator>(node.operation);
    GroupJoin& group_join = grouping.group_join.value();
    const auto counts_keys = [&](const Aggregate& aggregate) {
      return aggregate.function == AggregateFunction::kCount &&
             aggregate.argument == group_join.key && !aggregate.filter;
    };
    // Without keys, the sum of no rows would be NULL.
    if (!grouping.aggregates.empty() || outer.keys.empty() || outer.aggregates.empty() ||
        contains(outer.keys, group_join.key) || !std::ranges::all_of(outer.aggregates, counts_keys))
      return;
    const ColumnId count_column = plan_.add_column({TypeId::kInt64});
    group_join.key_count_column = count_column;
    std::ranges::replace(node.output_columns, group_join.key, count_column);
    for (Aggregate& aggregate : outer.aggregates)
      aggregate = {aggregate.column_id, AggregateFunction::kSum, count_column};
    if (outer.is_partial) outer.estimated_rows_per_node = 0;
  }

  // Returns whether no two rows of `node` in one process are equal in `columns`.
  bool is_unique_in(PlanNode& node, std::vector<ColumnId> columns) const {
    if (const auto* scan = get_operator<ScanOperator>(node)) {
      return std::ranges::any_of(input_.tables.at(scan->table_index).unique_keys,
                                 [&](const std::vector<ColumnNumber>& numbers) {
                                   const auto key = find_scan_columns(*scan, numbers);
                                   return !key.empty() && contains_all(columns, key);
                                 });
    }
    if (const auto* grouping = get_operator<AggregateOperator>(node))
      return !grouping->is_partial && contains_all(columns, grouping->keys);
    if (const auto* project = get_operator<ProjectOperator>(node)) {
      for (ColumnId& column_id : columns)
        column_id = find_projected_column(*project, column_id).value_or(column_id);
      return is_unique_in(node.children[0], std::move(columns));
    }
    if (get_operator<FilterOperator>(node)) return is_unique_in(node.children[0], columns);
    const auto* join = get_operator<JoinOperator>(node);
    if (join == nullptr || join->kind != JoinKind::kInner) return false;
    for (size_t index = 0; index < join->left_keys.size(); ++index) {
      const std::array equal_keys = {join->left_keys[index], join->right_keys[index]};
      if (std::ranges::find_first_of(columns, equal_keys) != columns.end())
        add_columns(columns, equal_keys);
    }
    return is_unique_in(node.children[0], columns) && is_unique_in(node.children[1], columns);
  }

  bool try_replace_by_projection(PlanNode& node, const AggregateOperator& grouping) const {
    const auto keeps_argument = [this](const Aggregate& each) { return is_identity(plan_, each); };
    if (!std::ranges::all_of(grouping.aggregates, keeps_argument) ||
        !is_unique_in(node.children[0], grouping.keys)) {
      return false;
    }
    ProjectOperator project;
    for (const Aggregate& aggregate : grouping.aggregates)
      project.expressions.push_back(
          {aggregate.column_id, make_column(plan_, aggregate.argument.value())});
    node.operation = std::move(project);
    return true;
  }

  QueryPlan& plan_;
  const OptimizerInput& input_;
};

}  // namespace

void plan_group_joins(QueryPlan& plan, const OptimizerInput& input) {
  if (!input.group_joins.is_enabled) return;
  GroupJoinPlanner planner(plan, input);
  visit_roots(plan, [&](PlanNode& root) { planner.plan_subtree(root, nullptr); });
}

}  // namespace mpp
