#include "coordinator/query/binder/plan_builder.h"

#include "coordinator/query/binder/bound_query.h"
#include "planner/value_identity.h"

namespace mpp {

void check_plan_size(const QueryPlan& plan) {
  if (plan.column_types.size() > kMaxPlanColumnCount) {
    throw UnsupportedQuery(fmt::format("a plan with more than {} columns", kMaxPlanColumnCount));
  }
}

bool is_single_row(PlanNode& node) {
  const auto* values = get_operator<ValuesOperator>(node);
  return values != nullptr && values->columns.empty() && values->rows.size() == 1;
}

bool has_single_row_source(PlanNode& node) {
  if (auto* grouping = get_operator<AggregateOperator>(node)) {
    return grouping->keys.empty() && grouping->grouping_sets.empty();
  }
  if (is_single_row(node)) return true;
  return (get_operator<ProjectOperator>(node) || get_operator<FilterOperator>(node)) &&
         has_single_row_source(node.children[0]);
}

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

bool is_self_contained(PlanNode& node) {
  const ColumnSet columns = collect_defined_columns(node);
  bool result = true;
  visit_plan(node, [&](PlanNode& part) {
    visit_column_references(part.operation, [&](ColumnId id) { result &= columns.contains(id); });
  });
  return result;
}

ColumnId project_expression(QueryPlan& plan, PlanNode& node, Expression expression) {
  std::vector<NamedExpression> projection;
  const ColumnId column_id = define_column(plan, std::move(expression), projection);
  node = add_projection(std::move(node), std::move(projection));
  return column_id;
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

void add_barrier(PlanNode& node) {
  node = make_node(FilterOperator{.is_barrier = true}, std::move(node));
}

void protect_partitions(const QueryPlan& plan, PlanNode& node, std::span<const ColumnId> keys) {
  if (std::ranges::any_of(
          keys, [&](ColumnId key) { return has_distinguishable_equals(plan.column_types[key]); })) {
    add_barrier(node);
  }
}

}  // namespace mpp
