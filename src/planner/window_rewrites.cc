#include "planner/window_rewrites.h"

#include "planner/column_pruning.h"

namespace mpp {

bool is_total_window(const WindowOperator& window) {
  const auto is_outermost = [&](const FrameBound& bound) {
    return bound.kind == FrameBoundKind::kUnbounded ||
           (bound.kind == FrameBoundKind::kCurrentRow && window.frame_unit != FrameUnit::kRows);
  };
  return window.partition_keys.empty() && window.order_keys.empty() &&
         is_outermost(window.frame_start) && is_outermost(window.frame_end) &&
         std::ranges::all_of(window.functions, [](const WindowFunction& function) {
           return function.kind == WindowFunctionKind::kAggregate;
         });
}

PlanNode join_window_totals(QueryPlan& plan, const WindowOperator& window,
                            const SharedScanOperator& rows,
                            const std::vector<ColumnId>& output_columns) {
  SharedScanOperator arguments{rows.plan_index};
  const auto add_argument = [&](ColumnId column_id) {
    arguments.source_columns.push_back(column_id);
    return arguments.columns.emplace_back(plan.add_column(plan.column_types[column_id]));
  };
  AggregateOperator totals;
  for (const WindowFunction& function : window.functions) {
    Aggregate& aggregate =
        totals.aggregates.emplace_back(function.column_id, function.aggregate_function);
    if (!function.arguments.empty()) aggregate.argument = add_argument(function.arguments[0]);
    if (function.filter) aggregate.filter = add_argument(*function.filter);
  }
  PlanNode join =
      make_node(JoinOperator{}, {rows}, make_node(std::move(totals), {std::move(arguments)}));
  prune_columns(join, output_columns);
  return join;
}

bool is_sorted_by_window(PlanNode& node, const std::vector<SortKey>& keys) {
  if (get_operator<ProjectOperator>(node)) return is_sorted_by_window(node.children[0], keys);
  const auto* window = get_operator<WindowOperator>(node);
  return window != nullptr && window->partition_keys.empty() && window->order_keys == keys;
}

}  // namespace mpp
