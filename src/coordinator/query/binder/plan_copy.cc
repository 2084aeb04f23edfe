#include "coordinator/query/binder/plan_copy.h"

#include "coordinator/analysis/function_properties.h"
#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/binder/implied_order.h"
#include "planner/value_identity.h"

namespace mpp {
namespace {

bool is_aggregate_repeatable(const QueryPlan& plan, AggregateFunction function, ColumnId argument) {
  using enum AggregateFunction;
  const Type type = plan.column_types[argument];
  return function == kCount || is_sketch(function) || (function == kSum && !is_float(type.id)) ||
         ((function == kMin || function == kMax || function == kPercentile) &&
          !has_distinguishable_equals(type));
}

// Returns whether all rows of a group have identical keys.
bool has_identical_keys(const QueryPlan& plan, std::span<const ColumnId> keys, PlanNode& input) {
  ColumnSet ambiguous_keys;
  for (const ColumnId key : keys) {
    if (has_distinguishable_equals(plan.column_types[key])) ambiguous_keys.insert(key);
  }
  for (PlanNode* node = &input; get_operator<ProjectOperator>(*node); node = &node->children[0]) {
    for (const auto& [column_id, value] : get_operator<ProjectOperator>(*node)->expressions) {
      if (!contains(keys, column_id) || value.kind != ExpressionKind::kFunction ||
          value.is_volatile)
        continue;
      // All results of extract() for one field have the same scale.
      if (value.text.starts_with("extract_")) ambiguous_keys.erase(column_id);
      const Expression& operand = value.arguments[0];
      if (operand.kind == ExpressionKind::kColumn && value == get_identity_key(operand)) {
        ambiguous_keys.erase(operand.column_id);
      }
    }
  }
  return ambiguous_keys.empty();
}

bool is_expression_repeatable(const Expression& expression) {
  return !has_subexpression(expression, [](const Expression& part) {
    // Only the coordinator runs a function that reads a table.
    return part.is_coordinator_only &&
           has_descendant(call_postgres([&] { return stringToNode(part.text.c_str()); }),
                          [](Node* node, Index) { return calls_mutable_user_function(node); });
  });
}

bool is_operator_repeatable(const QueryPlan& plan, PlanNode& node) {
  if (const auto* window = get_operator<WindowOperator>(node)) {
    return is_window_repeatable(plan, *window);
  }
  if (const auto* grouping = get_operator<AggregateOperator>(node)) {
    return has_identical_keys(plan, grouping->keys, node.children[0]) &&
           std::ranges::all_of(grouping->aggregates, [&](const Aggregate& aggregate) {
             return !aggregate.argument ||
                    is_aggregate_repeatable(plan, aggregate.function, *aggregate.argument);
           });
  }
  if (const auto* filter = get_operator<FilterOperator>(node)) {
    return std::ranges::all_of(filter->filters, is_expression_repeatable);
  }
  if (const auto* project = get_operator<ProjectOperator>(node)) {
    return std::ranges::all_of(project->expressions, is_expression_repeatable,
                               &NamedExpression::expression);
  }
  if (const auto* join = get_operator<JoinOperator>(node)) {
    return std::ranges::all_of(join->conditions, is_expression_repeatable);
  }
  if (const auto* unnest = get_operator<UnnestOperator>(node)) {
    return is_expression_repeatable(unnest->call);
  }
  if (const auto* sort = get_operator<SortOperator>(node)) return !sort->row_limit;
  // All scans of a PostgreSQL source or of a shared plan read one evaluation.
  return get_operator<ScanOperator>(node) || get_operator<ValuesOperator>(node) ||
         get_operator<AppendOperator>(node) || get_operator<PostgresScanOperator>(node) ||
         get_operator<SharedScanOperator>(node);
}

void share_unrepeatable_parts(QueryPlan& plan, PlanNode& node) {
  if (is_operator_repeatable(plan, node)) {
    for (PlanNode& child : node.children) share_unrepeatable_parts(plan, child);
  } else if (is_self_contained(node)) {
    share_rows(plan, node);
  } else {
    throw UnsupportedQuery("a correlated subquery whose rows cannot be computed twice");
  }
}

}  // namespace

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
           (function.arguments.empty() ||
            is_aggregate_repeatable(plan, function.aggregate_function, function.arguments[0]));
  });
}

bool is_repeatable(const QueryPlan& plan, PlanNode& node) {
  bool result = true;
  visit_plan(node, [&](PlanNode& part) { result &= is_operator_repeatable(plan, part); });
  return result && !has_volatile_expression(node);
}

void share_rows(QueryPlan& plan, PlanNode& node) {
  std::vector<ColumnId> columns = list_available_columns(node);
  const std::vector<SortKey> order = get_output_order(node);
  const SharedScanOperator scan{static_cast<uint32_t>(plan.shared_plans.size()), columns, columns};
  node.output_columns = std::move(columns);
  plan.shared_plans.push_back({std::exchange(node, {scan})});
  restore_order(node, order);
}

PlanNode copy_rows(QueryPlan& plan, PlanNode& node, ColumnMap& columns) {
  check_plan_size(plan);
  if (has_volatile_expression(node)) {
    throw UnsupportedQuery("a volatile function in rows that are needed twice");
  }
  share_unrepeatable_parts(plan, node);
  PlanNode copy = node;
  visit_plan(copy, [&](PlanNode& part) {
    visit_column_definitions(part.operation, [&](ColumnId& id) {
      columns[id] = plan.add_column(plan.column_types[id]);
    });
  });
  rename_columns(copy, columns);
  return copy;
}

}  // namespace mpp
