#include "planner/range_windows.h"

#include "planner/aggregate_lowering.h"
#include "planner/column_pruning.h"
#include "planner/expression_constructors.h"

namespace mpp {
namespace {

using enum WindowFunctionKind;

// One process evaluates up to four times this many rows of each range.
constexpr int64_t kMaxReach = 100;

// Returns whether the function's result is that within its range, combined with totals of the
// others.
bool is_cumulative(const QueryPlan& plan, const WindowOperator& window,
                   const WindowFunction& function) {
  if (function.kind != kAggregate) return function.kind <= kNtile;
  // A float sum depends on the order of its additions.
  const TypeId type_id = plan.column_types[function.column_id].id;
  return function.frame_part == FramePart::kAll &&
         window.frame_start.kind <= FrameBoundKind::kCurrentRow &&
         window.frame_end.kind <= FrameBoundKind::kCurrentRow &&
         function.aggregate_function <= AggregateFunction::kMax &&
         (function.aggregate_function != AggregateFunction::kSum || type_id == TypeId::kInt64 ||
          type_id == TypeId::kNumeric);
}

std::optional<int64_t> find_integer_constant(PlanNode& node, ColumnId column_id) {
  const auto* value = std::get_if<int64_t>(find_constant(node, column_id));
  return value != nullptr ? std::optional(*value) : std::nullopt;
}

Expression compute(const char* function, Expression left, Expression right) {
  const Type type = left.type;
  return make_function(function, type, {std::move(left), std::move(right)});
}

Expression divide_counts(const Expression& dividend, const Expression& divisor) {
  return compute("float8div", make_function("i8tod", kFloat64Type, {dividend}),
                 make_function("i8tod", kFloat64Type, {divisor}));
}

// The first `row_count % tile_count` tiles have one row more than the others.
Expression compute_tile(const Expression& row_index, const Expression& row_count,
                        const Expression& tile_count) {
  const Expression size = compute("int8div", row_count, tile_count);
  const Expression large_tile_count = compute("int8mod", row_count, tile_count);
  const Expression large_tile_index =
      compute("int8div", row_index, compute("int8pl", size, make_int64(1)));
  const Expression tile_index = make_conditional(
      make_comparison(Comparison::kLess, large_tile_index, large_tile_count), large_tile_index,
      compute("int8div", compute("int8mi", row_index, large_tile_count), size));
  return make_function("int84", kInt32Type, {compute("int8pl", tile_index, make_int64(1))});
}

class RangePartitioner {
 public:
  RangePartitioner(QueryPlan& plan, const WindowOperator& window)
      : plan_(plan), window_(window), local_(window) {
    local_.partition_keys.push_back(range_column_);
    range_totals_.keys = local_.partition_keys;
    running_totals_.partition_keys = window.partition_keys;
    local_.functions.clear();
    local_.rank_limit.reset();
  }

  PlanNode build_plan(int64_t reach, const SharedScanOperator& rows,
                      const std::vector<ColumnId>& output_columns) {
    std::vector<NamedExpression> corrections;
    std::vector<WindowFunction> neighbor_functions;
    for (const WindowFunction& function : window_.functions) {
      if (is_cumulative(plan_, window_, function)) {
        corrections.push_back({function.column_id, correct_function(function)});
      } else {
        local_.functions.push_back(neighbor_functions.emplace_back(function));
      }
    }
    const ColumnId distance = plan_.add_column(kInt64Type);
    if (reach > 0) {
      const Expression following_count =
          compute("int8mi", add_total({0, AggregateFunction::kCountRows}, FramePart::kRow),
                  add_local(kRowNumber));
      corrections.push_back(
          {distance, make_operation(ExpressionKind::kLeast, kInt64Type,
                                    {compute("int8mi", add_local(kRowNumber), make_int64(1)),
                                     following_count})});
    }
    PlanNode result =
        add_projection(join_totals(make_node(local_, assign_ranges(rows))), std::move(corrections));
    if (reach > 0) {
      result = correct_range_ends(store_rows(std::move(result)), neighbor_functions, distance,
                                  reach, output_columns);
    }
    prune_columns(result, output_columns);
    return result;
  }

 private:
  SharedScanOperator store_rows(PlanNode node) {
    const std::vector<ColumnId> columns = list_available_columns(node);
    prune_columns(node, columns);
    plan_.shared_plans.push_back({std::move(node)});
    return {static_cast<uint32_t>(plan_.shared_plans.size() - 1), columns, columns};
  }

  // Gives the shared scan at the bottom of `node` new columns, and returns them.
  ColumnMap rename_scanned_columns(PlanNode& node, const SharedScanOperator& scan) {
    ColumnMap columns;
    for (const ColumnId id : scan.columns) columns[id] = plan_.add_column(plan_.column_types[id]);
    rename_columns(node, columns);
    return columns;
  }

  // A constant partition key keeps the planner from partitioning this window by range in turn.
  PlanNode add_small_window(WindowOperator window, PlanNode input) {
    const ColumnId key = window.partition_keys.emplace_back(plan_.add_column(kInt64Type));
    return make_node(std::move(window), add_projection(std::move(input), {{key, make_int64(0)}}));
  }

  PlanNode assign_ranges(const SharedScanOperator& rows) {
    const SortKey& order = window_.order_keys[0];
    Expression key = make_column(plan_, order.column_id);
    if (key.type.id == TypeId::kNumeric) key = make_function("numeric_float8", kFloat64Type, {key});
    key = make_function("order_key", kInt64Type, {key});
    const Aggregate sample{plan_.add_column(kTextType), AggregateFunction::kKeySample,
                           plan_.add_column(kInt64Type)};
    PlanNode sampling = make_node(AggregateOperator{.aggregates = {sample}},
                                  add_projection({rows}, {{*sample.argument, key}}));
    rename_scanned_columns(sampling, rows);
    const Expression range = make_coalesce(
        make_function("find_key_range", kInt64Type, {key, make_column(plan_, sample.column_id)}),
        make_int64(order.are_nulls_first == order.is_descending ? kMaxSampledKeyCount + 1 : -1));
    return add_projection(make_node(JoinOperator{}, {rows}, std::move(sampling)),
                          {{range_column_, range}});
  }

  PlanNode join_totals(PlanNode node) {
    const SharedScanOperator rows = store_rows(std::move(node));
    PlanNode totals = add_small_window(running_totals_, make_node(range_totals_, {rows}));
    const ColumnMap columns = rename_scanned_columns(totals, rows);
    JoinOperator join{.kind = JoinKind::kLeft};
    join.conditions = {make_comparison(Comparison::kEqual, make_column(plan_, range_column_),
                                       make_column(plan_, columns.at(range_column_)))};
    for (const ColumnId key : window_.partition_keys) {
      std::ranges::move(
          make_null_safe_keys(make_column(plan_, key), make_column(plan_, columns.at(key))),
          std::back_inserter(join.conditions));
    }
    return make_node(std::move(join), {rows}, std::move(totals));
  }

  // `distance` is the number of rows between a row and the nearer end of its range. The rows within
  // `reach` of an end have all their neighbors among the rows within twice that.
  PlanNode correct_range_ends(const SharedScanOperator& rows,
                              const std::vector<WindowFunction>& functions, ColumnId distance,
                              int64_t reach, const std::vector<ColumnId>& output_columns) {
    const auto filter_rows = [&](PlanNode node, Comparison comparison, int64_t bound) {
      return add_filter(std::move(node), {make_comparison(comparison, make_column(plan_, distance),
                                                          make_int64(bound))});
    };
    WindowOperator window = window_;
    window.order_keys = {get_range_order(), {add_local(kRowNumber).column_id}};
    window.functions = functions;
    AppendOperator append{output_columns, {output_columns, output_columns}};
    for (WindowFunction& function : window.functions) {
      const ColumnId column_id = plan_.add_column(plan_.column_types[function.column_id]);
      std::ranges::replace(append.child_columns[1], std::exchange(function.column_id, column_id),
                           column_id);
    }
    PlanNode ends = add_small_window(window, filter_rows({rows}, Comparison::kLess, 2 * reach));
    std::vector<PlanNode> branches{filter_rows({rows}, Comparison::kGreaterEqual, reach),
                                   filter_rows(std::move(ends), Comparison::kLess, reach)};
    for (size_t index = 0; index < branches.size(); ++index) {
      const ColumnMap columns = rename_scanned_columns(branches[index], rows);
      for (ColumnId& column_id : append.child_columns[index]) rename_column(column_id, columns);
    }
    return {std::move(append), std::move(branches)};
  }

  [[nodiscard]] SortKey get_range_order() const {
    return {range_column_, window_.order_keys[0].is_descending};
  }

  // Returns the result of the ranking function `kind` within the row's range.
  Expression add_local(WindowFunctionKind kind) {
    const auto existing = std::ranges::find(local_.functions, kind, &WindowFunction::kind);
    if (existing != local_.functions.end()) return make_column(plan_, existing->column_id);
    const ColumnId column_id = plan_.add_column(kind == kCumeDist ? kFloat64Type : kInt64Type);
    local_.functions.push_back({column_id, kind});
    return make_column(plan_, column_id);
  }

  // Returns `aggregate` over the `part` of the ranges, relative to that of the row. It is NULL if
  // there is no such range.
  Expression add_total(Aggregate aggregate, FramePart part, Type type = kInt64Type) {
    aggregate.column_id = plan_.add_column(type);
    range_totals_.aggregates.push_back(split_aggregate(plan_, aggregate));
    running_totals_.functions.push_back({.column_id = aggregate.column_id,
                                         .kind = kAggregate,
                                         .aggregate_function = aggregate.function,
                                         .arguments = {*aggregate.argument},
                                         .frame_part = part});
    return make_column(plan_, aggregate.column_id);
  }

  Expression add_preceding(Expression position,
                           const Aggregate& count = {0, AggregateFunction::kCountRows}) {
    return compute("int8pl", std::move(position),
                   make_coalesce(add_total(count, FramePart::kBeforeRow), make_int64(0)));
  }

  Expression correct_function(const WindowFunction& function) {
    if (function.kind == kAggregate) return correct_aggregate(function);
    const Expression one = make_int64(1);
    const Expression row_count = add_total({0, AggregateFunction::kCountRows}, FramePart::kAll);
    switch (function.kind) {
      case kDenseRank: {
        const Expression rank = add_local(kDenseRank);
        Expression result = add_preceding(rank, {0, AggregateFunction::kMax, rank.column_id});
        running_totals_.functions.back().aggregate_function = AggregateFunction::kSum;
        return result;
      }
      case kPercentRank:
        return make_conditional(
            make_comparison(Comparison::kEqual, row_count, one), make_float64(0),
            divide_counts(compute("int8mi", add_preceding(add_local(kRank)), one),
                          compute("int8mi", row_count, one)));
      case kCumeDist: {
        const Expression range_size =
            make_function("i8tod", kFloat64Type,
                          {add_total({0, AggregateFunction::kCountRows}, FramePart::kRow)});
        const Expression last_peer = make_function(
            "dtoi8", kInt64Type, {compute("float8mul", add_local(kCumeDist), range_size)});
        return divide_counts(add_preceding(last_peer), row_count);
      }
      case kNtile:
        return compute_tile(compute("int8mi", add_preceding(add_local(kRowNumber)), one), row_count,
                            make_column(plan_, function.arguments[0]));
      default:
        return add_preceding(add_local(function.kind));
    }
  }

  Expression correct_aggregate(WindowFunction function) {
    const Type type = plan_.column_types[function.column_id];
    Aggregate total{.function = function.aggregate_function, .filter = function.filter};
    if (!function.arguments.empty()) total.argument = function.arguments[0];
    function.column_id = plan_.add_column(type);
    local_.functions.push_back(function);
    Expression result = make_column(plan_, function.column_id);
    if (window_.frame_start.kind == FrameBoundKind::kUnbounded) {
      result =
          combine_aggregates(total.function, add_total(total, FramePart::kBeforeRow, type), result);
    }
    if (window_.frame_end.kind == FrameBoundKind::kUnbounded) {
      result =
          combine_aggregates(total.function, result, add_total(total, FramePart::kAfterRow, type));
    }
    return result;
  }

  QueryPlan& plan_;
  const WindowOperator& window_;
  const ColumnId range_column_ = plan_.add_column(kInt64Type);
  WindowOperator local_;
  AggregateOperator range_totals_;
  WindowOperator running_totals_{.order_keys = {get_range_order()},
                                 .frame_end = {FrameBoundKind::kUnbounded}};
};

}  // namespace

std::optional<int64_t> find_window_reach(const QueryPlan& plan, const WindowOperator& window,
                                         PlanNode& input) {
  if (window.order_keys.empty() || window.order_keys[0].collation ||
      plan.column_types[window.order_keys[0].column_id].id == TypeId::kInterval) {
    return std::nullopt;
  }
  int64_t reach = 0;
  for (const WindowFunction& function : window.functions) {
    if (function.kind == kNtile && !(find_integer_constant(input, function.arguments[0]) > 0)) {
      return std::nullopt;
    }
    if (is_cumulative(plan, window, function)) continue;
    std::optional<int64_t> offset;
    if (function.kind == kLag || function.kind == kLead) {
      offset =
          function.arguments.size() > 1 ? find_integer_constant(input, function.arguments[1]) : 1;
    } else if (window.frame_unit == FrameUnit::kRows &&
               window.frame_start.kind != FrameBoundKind::kUnbounded &&
               window.frame_end.kind != FrameBoundKind::kUnbounded) {
      offset = std::max(window.frame_start.offset, window.frame_end.offset);
    }
    if (!offset || std::abs(*offset) > kMaxReach) return std::nullopt;
    reach = std::max(reach, std::abs(*offset));
  }
  return reach;
}

PlanNode partition_window_by_range(QueryPlan& plan, const WindowOperator& window, int64_t reach,
                                   const SharedScanOperator& rows,
                                   const std::vector<ColumnId>& output_columns) {
  return RangePartitioner(plan, window).build_plan(reach, rows, output_columns);
}

}  // namespace mpp
