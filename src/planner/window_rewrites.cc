#include "planner/window_rewrites.h"

#include "execution/expression/value_generators.h"
#include "planner/column_pruning.h"
#include "planner/expression_constructors.h"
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

bool is_total_window(const WindowOperator& window, bool allows_row_numbers) {
  const auto is_outermost = [&](const FrameBound& bound) {
    return bound.kind == FrameBoundKind::kUnbounded ||
           (bound.kind == FrameBoundKind::kCurrentRow && window.frame_unit != FrameUnit::kRows);
  };
  return window.order_keys.empty() &&
         std::ranges::all_of(window.functions, [&](const WindowFunction& function) {
           if (function.kind == WindowFunctionKind::kRowNumber)
             return allows_row_numbers && window.partition_keys.empty();
           return function.kind == WindowFunctionKind::kAggregate &&
                  function.frame_part == FramePart::kAll && is_outermost(window.frame_start) &&
                  is_outermost(window.frame_end);
         });
}

std::vector<NamedExpression> number_task_rows(QueryPlan& plan, const WindowOperator& window) {
  std::vector<NamedExpression> projection;
  if (std::ranges::count(window.functions, WindowFunctionKind::kRowNumber, &WindowFunction::kind) ==
      0)
    return projection;
  for (const auto& [name, type] : {std::pair(kTaskIdFunction, Type{TypeId::kUuid}),
                                   std::pair(kTaskRowNumberFunction, kInt64Type)}) {
    projection.push_back({plan.add_column(type), make_function(std::string(name), type, {})});
    projection.back().expression.is_volatile = true;
  }
  return projection;
}

PlanNode join_window_totals(QueryPlan& plan, const WindowOperator& window,
                            const SharedScanOperator& rows,
                            const std::vector<ColumnId>& output_columns) {
  const auto scan_column = [&](SharedScanOperator& scan, ColumnId column_id) {
    scan.source_columns.push_back(column_id);
    return scan.columns.emplace_back(plan.add_column(plan.column_types[column_id]));
  };
  SharedScanOperator arguments{rows.plan_index};
  AggregateOperator totals;
  std::vector<ColumnId> row_number_columns;
  for (const WindowFunction& function : window.functions) {
    if (function.kind == WindowFunctionKind::kRowNumber) {
      row_number_columns.push_back(function.column_id);
      continue;
    }
    Aggregate& aggregate =
        totals.aggregates.emplace_back(function.column_id, function.aggregate_function);
    if (!function.arguments.empty())
      aggregate.argument = scan_column(arguments, function.arguments[0]);
    if (function.filter) aggregate.filter = scan_column(arguments, *function.filter);
  }
  JoinOperator join;
  for (const ColumnId key : window.partition_keys) {
    totals.keys.push_back(scan_column(arguments, key));
    std::ranges::move(
        make_null_safe_keys(make_column(plan, key), make_column(plan, totals.keys.back())),
        std::back_inserter(join.conditions));
  }
  // As an outer join, it keeps the estimate of `rows`.
  if (!totals.keys.empty()) join.kind = JoinKind::kLeft;
  PlanNode result{rows};
  if (!totals.aggregates.empty())
    result = make_node(std::move(join), std::move(result),
                       make_node(std::move(totals), {std::move(arguments)}));
  if (!row_number_columns.empty()) {
    // A row's number is that in its task, plus the row counts of the preceding tasks.
    const Expression task_id = make_column(plan, rows.columns.end()[-2]);
    SharedScanOperator tasks{rows.plan_index};
    const ColumnId counted_id = scan_column(tasks, task_id.column_id);
    const Aggregate count{plan.add_column(kInt64Type), AggregateFunction::kCountRows};
    const WindowFunction offset{.column_id = plan.add_column(kInt64Type),
                                .kind = WindowFunctionKind::kAggregate,
                                .aggregate_function = AggregateFunction::kSum,
                                .arguments = {count.column_id},
                                .frame_part = FramePart::kBeforeRow};
    PlanNode offsets =
        make_node(WindowOperator{.order_keys = {{counted_id}}, .functions = {offset}},
                  make_node(AggregateOperator{{counted_id}, {count}}, {std::move(tasks)}));
    const Expression condition =
        make_comparison(Comparison::kEqual, task_id, make_column(plan, counted_id));
    result = make_node(JoinOperator{.kind = JoinKind::kLeft, .conditions = {condition}},
                       std::move(result), std::move(offsets));
    const Expression number =
        make_function("int8pl", kInt64Type,
                      {make_column(plan, rows.columns.back()),
                       make_coalesce(make_column(plan, offset.column_id), make_int64(0))});
    std::vector<NamedExpression> numbers;
    for (const ColumnId column_id : row_number_columns) numbers.push_back({column_id, number});
    result = add_projection(std::move(result), std::move(numbers));
  }
  prune_columns(result, output_columns);
  return result;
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
