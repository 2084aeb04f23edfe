#include "planner/coordinator_reduction.h"

#include <ranges>

#include "planner/aggregate_lowering.h"
#include "planner/plan_tree.h"
#include "planner/value_identity.h"

namespace mpp {
namespace {

// Returns the projections and filters directly below `node`, from the top.
std::vector<PlanNode*> list_row_operators(PlanNode& node) {
  std::vector<PlanNode*> nodes;
  for (PlanNode* child = &node.children[0];; child = &child->children[0]) {
    const auto* filter = get_operator<FilterOperator>(*child);
    if (filter != nullptr ? filter->is_barrier : !get_operator<ProjectOperator>(*child)) {
      return nodes;
    }
    nodes.push_back(child);
  }
}

// Projections and filters, from the bottom, divided by where they can run.
struct DividedOperators {
  std::vector<Operator> on_nodes;
  std::vector<Operator> on_coordinator;
  ColumnSet coordinator_columns;
  bool has_volatile_part = false;

  bool needs_coordinator(const Expression& expression) {
    has_volatile_part |= is_volatile(expression);
    return is_coordinator_only(expression) || reads_any(expression, coordinator_columns);
  }

  bool needs_coordinator(const NamedExpression& named) {
    return needs_coordinator(named.expression) &&
           coordinator_columns.insert(named.column_id).second;
  }

  template <typename OperatorType, typename Element>
  void add_operator(const std::vector<Element>& elements) {
    std::vector<Element> parts[2];
    for (const Element& element : elements) parts[needs_coordinator(element)].push_back(element);
    if (!parts[0].empty()) on_nodes.emplace_back(OperatorType{std::move(parts[0])});
    if (!parts[1].empty()) on_coordinator.emplace_back(OperatorType{std::move(parts[1])});
  }
};

void reduce_input(QueryPlan& plan, PlanNode& node, AggregateOperator& grouping) {
  const std::vector<PlanNode*> row_operators = list_row_operators(node);
  DividedOperators operators;
  for (PlanNode* part : row_operators | std::views::reverse) {
    if (const auto* filter = get_operator<FilterOperator>(*part)) {
      operators.add_operator<FilterOperator>(filter->filters);
    } else {
      operators.add_operator<ProjectOperator>(get_operator<ProjectOperator>(*part)->expressions);
    }
  }
  const auto is_on_coordinator = [&](const Aggregate& aggregate) {
    return (aggregate.argument && operators.coordinator_columns.contains(*aggregate.argument)) ||
           (aggregate.filter && operators.coordinator_columns.contains(*aggregate.filter));
  };
  const auto needs_every_row = [&](const Aggregate& aggregate) {
    using enum AggregateFunction;
    return is_on_coordinator(aggregate) &&
           !contains(std::array{kMin, kMax, kAnyValue}, aggregate.function);
  };
  if (operators.on_coordinator.empty() || operators.has_volatile_part || is_holistic(grouping) ||
      std::ranges::any_of(grouping.aggregates, needs_every_row)) {
    return;
  }
  AggregateOperator partial{.is_partial = true};
  std::vector<NamedExpression> corrections;
  for (Aggregate& aggregate : grouping.aggregates) {
    if (is_on_coordinator(aggregate)) continue;
    partial.aggregates.push_back(split_nullable_aggregate(plan, aggregate, corrections));
    operators.coordinator_columns.insert(partial.aggregates.back().column_id);
  }
  std::vector<ColumnId> operands;
  const auto add_operand = [&](ColumnId column_id) {
    if (!operators.coordinator_columns.contains(column_id)) operands.push_back(column_id);
  };
  visit_column_references(node.operation, add_operand);
  for (Operator& operation : operators.on_coordinator) {
    visit_column_references(operation, add_operand);
  }
  PlanNode input = std::move(row_operators.back()->children[0]);
  const auto add_operators = [&](std::vector<Operator>& operations) {
    for (Operator& operation : operations)
      input = make_node(std::move(operation), std::move(input));
  };
  add_operators(operators.on_nodes);
  input = group_identical_rows(plan, std::move(input), operands, std::move(partial));
  add_operators(operators.on_coordinator);
  node = add_projection(make_node(std::move(grouping), std::move(input)), std::move(corrections));
}

}  // namespace

void aggregate_below_coordinator(QueryPlan& plan, PlanNode& root) {
  if (!has_expression(root, is_coordinator_only)) return;
  visit_plan(root, [&](PlanNode& node) {
    if (auto* grouping = get_operator<AggregateOperator>(node)) reduce_input(plan, node, *grouping);
  });
}

}  // namespace mpp
