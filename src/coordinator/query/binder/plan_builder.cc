#include "coordinator/query/binder/plan_builder.h"

#include <absl/functional/overload.h>

#include "coordinator/query/binder/bound_query.h"

namespace mpp {
namespace {

bool is_float_sum(const QueryPlan& plan, AggregateFunction function, ColumnId result_column) {
  return function == AggregateFunction::kSum && is_float(plan.column_types[result_column].id);
}

bool is_window_repeatable(const QueryPlan& plan, const WindowOperator& window) {
  const bool is_frame_positional = window.frame_unit == FrameUnit::kRows &&
                                   (window.frame_start.kind != FrameBoundKind::kUnbounded ||
                                    window.frame_end.kind != FrameBoundKind::kUnbounded);
  return std::ranges::all_of(window.functions, [&](const WindowFunction& function) {
    using enum WindowFunctionKind;
    if (function.kind != kAggregate) {
      return contains(std::array{kRank, kDenseRank, kPercentRank, kCumeDist}, function.kind);
    }
    return !is_frame_positional &&
           !is_float_sum(plan, function.aggregate_function, function.column_id);
  });
}

bool is_operator_repeatable(const QueryPlan& plan, const Operator& operation) {
  return std::visit(
      absl::Overload{
          [](const LimitOperator&) { return false; },
          [&](const AggregateOperator& grouping) {
            return std::ranges::none_of(grouping.aggregates, [&](const Aggregate& aggregate) {
              return aggregate.function == AggregateFunction::kConcatenate ||
                     is_float_sum(plan, aggregate.function, aggregate.column_id);
            });
          },
          [&](const WindowOperator& window) { return is_window_repeatable(plan, window); },
          [](const auto&) { return true; }},
      operation);
}

void rename_column(ColumnId& column_id, const ColumnMap& columns) {
  if (const auto entry = columns.find(column_id); entry != columns.end()) column_id = entry->second;
}

}  // namespace

ColumnSet collect_defined_columns(PlanNode& node) {
  ColumnSet columns;
  visit_plan(node, [&](PlanNode& part) {
    visit_column_definitions(part.operation, [&](ColumnId& id) { columns.insert(id); });
  });
  return columns;
}

bool reads_any(PlanNode& node, const ColumnSet& columns) {
  bool is_found = false;
  visit_plan(node, [&](PlanNode& part) {
    visit_column_references(part.operation,
                            [&](ColumnId& id) { is_found |= columns.contains(id); });
  });
  return is_found;
}

void rename_columns(PlanNode& node, const ColumnMap& columns) {
  const auto rename = [&](ColumnId& column_id) { rename_column(column_id, columns); };
  visit_plan(node, [&](PlanNode& part) {
    visit_column_definitions(part.operation, rename);
    visit_column_references(part.operation, rename);
    if (auto* grouping = get_operator<AggregateOperator>(part)) {
      for (std::vector<ColumnId>& set : grouping->grouping_sets) std::ranges::for_each(set, rename);
    }
  });
}

void rename_columns(Expression& expression, const ColumnMap& columns) {
  visit_expression(expression, [&](Expression& part) {
    if (part.kind == ExpressionKind::kColumn) rename_column(part.column_id, columns);
  });
}

PlanNode clone_plan(QueryPlan& plan, const PlanNode& node, ColumnMap& columns) {
  if (plan.column_types.size() > kMaxPlanColumnCount) {
    throw UnsupportedQuery(fmt::format("a plan with more than {} columns", kMaxPlanColumnCount));
  }
  PlanNode copy = node;
  visit_plan(copy, [&](PlanNode& part) {
    visit_column_definitions(part.operation, [&](ColumnId& id) {
      columns[id] = plan.add_column(plan.column_types[id]);
    });
  });
  rename_columns(copy, columns);
  return copy;
}

bool is_repeatable(const QueryPlan& plan, PlanNode& node) {
  bool result = true;
  visit_plan(node, [&](PlanNode& part) { result &= is_operator_repeatable(plan, part.operation); });
  return result && !has_volatile_expression(node);
}

ColumnId project_expression(QueryPlan& plan, PlanNode& node, Expression expression) {
  std::vector<NamedExpression> projection;
  const ColumnId column_id = define_column(plan, std::move(expression), projection);
  node = add_projection(std::move(node), std::move(projection));
  return column_id;
}

ColumnId add_unique_aggregate(QueryPlan& plan, AggregateOperator& grouping, Aggregate aggregate,
                              Type type) {
  for (const Aggregate& other : grouping.aggregates) {
    if (std::tie(other.function, other.argument, other.filter, other.is_distinct) ==
        std::tie(aggregate.function, aggregate.argument, aggregate.filter, aggregate.is_distinct)) {
      return other.column_id;
    }
  }
  aggregate.column_id = plan.add_column(type);
  grouping.aggregates.push_back(aggregate);
  return aggregate.column_id;
}

Expression add_ranking(QueryPlan& plan, PlanNode& node, WindowFunctionKind kind,
                       std::vector<ColumnId> partition_keys, std::vector<SortKey> order_keys) {
  const ColumnId rank = plan.add_column(kInt64Type);
  node = make_node(WindowOperator{.partition_keys = std::move(partition_keys),
                                  .order_keys = std::move(order_keys),
                                  .functions = {{rank, kind}}},
                   std::move(node));
  return make_column(plan, rank);
}

void filter_by_rank(PlanNode& node, const Expression& rank, const LimitOperator& limit) {
  std::vector<Expression> filters;
  if (limit.offset > 0) {
    filters.push_back(make_comparison(Comparison::kGreater, rank, make_int64(limit.offset)));
  }
  if (limit.row_limit && *limit.row_limit <= INT64_MAX - limit.offset) {
    filters.push_back(
        make_comparison(Comparison::kLessEqual, rank, make_int64(limit.offset + *limit.row_limit)));
  }
  node = add_filter(std::move(node), std::move(filters));
}

std::vector<SortKey> get_output_order(const PlanNode& node) {
  if (const auto* sort = std::get_if<SortOperator>(&node.operation)) return sort->keys;
  const bool is_order_preserved = std::holds_alternative<FilterOperator>(node.operation) ||
                                  std::holds_alternative<ProjectOperator>(node.operation) ||
                                  std::holds_alternative<LimitOperator>(node.operation);
  return is_order_preserved ? get_output_order(node.children[0]) : std::vector<SortKey>();
}

}  // namespace mpp
