#include "planner/join_removal.h"

#include "planner/column_pruning.h"
#include "planner/predicates.h"
#include "planner/shared_plans.h"

namespace mpp {
namespace {

// Returns whether no two rows of `node` are equal in `columns`.
bool is_unique(PlanNode& node, const ColumnSet& columns, const OptimizerInput& input) {
  if (get_operator<ProjectOperator>(node) || get_operator<FilterOperator>(node)) {
    return is_unique(node.children[0], columns, input);
  }
  if (const auto* grouping = get_operator<AggregateOperator>(node)) {
    return !grouping->is_partial &&
           std::ranges::all_of(grouping->keys, [&](ColumnId key) { return columns.contains(key); });
  }
  const auto* scan = get_operator<ScanOperator>(node);
  if (scan == nullptr) return false;
  std::vector<ColumnNumber> numbers;
  for (const auto& [column_id, schema] : scan->columns) {
    if (columns.contains(column_id)) numbers.push_back(schema.column_number);
  }
  return std::ranges::any_of(input.tables.at(scan->table_index).unique_keys,
                             [&](const auto& key) { return contains_all(numbers, key); });
}

bool is_unused_join(PlanNode& node, const OptimizerInput& input) {
  const auto* join = get_operator<JoinOperator>(node);
  if (join == nullptr || join->kind != JoinKind::kLeft) return false;
  PlanNode& right = node.children[1];
  const ColumnSet right_columns(right.output_columns.begin(), right.output_columns.end());
  if (std::ranges::any_of(node.output_columns,
                          [&](ColumnId column_id) { return right_columns.contains(column_id); })) {
    return false;
  }
  ColumnSet fixed_columns;
  for (const Expression& condition : join->conditions) {
    if (is_volatile(condition)) return false;
    for (size_t side = 0; side < 2 && is_equality(condition); ++side) {
      const Expression& operand = condition.arguments[side];
      if (operand.kind == ExpressionKind::kColumn &&
          !reads_any(condition.arguments[1 - side], right_columns)) {
        fixed_columns.insert(operand.column_id);
      }
    }
  }
  return is_unique(right, fixed_columns, input) && !has_volatile_expression(right);
}

// Returns whether it removed a join. That can make the join below it unused, so the order is
// top-down.
bool remove_joins(PlanNode& node, const OptimizerInput& input) {
  bool has_removed = false;
  for (; is_unused_join(node, input); has_removed = true) {
    std::vector<ColumnId> output_columns = std::move(node.output_columns);
    node = PlanNode(std::move(node.children[0]));
    prune_columns(node, std::move(output_columns));
  }
  for (PlanNode& child : node.children) has_removed |= remove_joins(child, input);
  return has_removed;
}

}  // namespace

void remove_unused_joins(QueryPlan& plan, const OptimizerInput& input) {
  bool has_removed = false;
  visit_roots(plan, [&](PlanNode& root) { has_removed |= remove_joins(root, input); });
  if (has_removed) prune_plan(plan, plan.root.output_columns);
}

}  // namespace mpp
