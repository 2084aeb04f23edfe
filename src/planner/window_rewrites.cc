#include "planner/window_rewrites.h"

#include "planner/column_pruning.h"
#include "planner/predicates.h"

namespace mpp {

void set_rank_limit(WindowOperator& window, std::span<const Expression> filters) {
  // Other functions can depend on the rows that follow.
  const auto is_rank = [](const WindowFunction& function) {
    return function.kind == WindowFunctionKind::kRowNumber ||
           function.kind == WindowFunctionKind::kRank;
  };
  if (window.order_keys.empty() || window.order_keys[0].collation ||
      !std::ranges::all_of(window.functions, is_rank))
    return;
  for (const Expression& filter : filters) {
    if (filter.kind != ExpressionKind::kCompare || !is_constant_comparison(filter) ||
        std::ranges::count(window.functions, filter.arguments[0].column_id,
                           &WindowFunction::column_id) == 0 ||
        !contains(std::array{Comparison::kEqual, Comparison::kLess, Comparison::kLessEqual},
                  filter.comparison)) {
      continue;
    }
    const auto* bound = std::get_if<int64_t>(&filter.arguments[1].value);
    if (bound == nullptr || *bound < 1 || *bound > kMaxRankLimit) continue;
    const int64_t limit = *bound - (filter.comparison == Comparison::kLess ? 1 : 0);
    window.rank_limit = std::clamp<uint32_t>(limit, 1, window.rank_limit.value_or(kMaxRankLimit));
  }
}

bool is_total_window(const WindowOperator& window) {
  const auto is_outermost = [&](const FrameBound& bound) {
    return bound.kind == FrameBoundKind::kUnbounded ||
           (bound.kind == FrameBoundKind::kCurrentRow && window.frame_unit != FrameUnit::kRows);
  };
  return window.partition_keys.empty() && window.order_keys.empty() &&
         is_outermost(window.frame_start) && is_outermost(window.frame_end) &&
         std::ranges::all_of(window.functions, [](const WindowFunction& function) {
           return function.kind == WindowFunctionKind::kAggregate &&
                  function.frame_part == FramePart::kAll;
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
  if (get_operator<ProjectOperator>(node) || get_operator<FilterOperator>(node))
    return is_sorted_by_window(node.children[0], keys);
  const auto* window = get_operator<WindowOperator>(node);
  if (window == nullptr || !window->partition_keys.empty()) return false;
  return window->order_keys == keys ||
         std::ranges::any_of(window->functions, [&](const WindowFunction& function) {
           return function.kind == WindowFunctionKind::kRowNumber && !keys.empty() &&
                  keys.back() == SortKey{function.column_id} &&
                  (keys.size() == 1 ||
                   std::ranges::equal(std::span(keys).first(keys.size() - 1), window->order_keys));
         });
}

}  // namespace mpp
