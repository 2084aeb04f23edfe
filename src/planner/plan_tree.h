#pragma once

// Traversal and construction of plan trees, shared by the optimizer's passes.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <span>
#include <vector>

#include "common/interrupts.h"
#include "execution/plan.h"

namespace mpp {

using ColumnSet = absl::flat_hash_set<ColumnId>;
using ColumnMap = absl::flat_hash_map<ColumnId, ColumnId>;
using ColumnDefinitions = absl::flat_hash_map<ColumnId, Expression>;

inline constexpr Type kBoolType{TypeId::kBool};

template <typename Range, typename Element>
bool contains(const Range& range, const Element& element) {
  poll_interrupts();
  return std::ranges::find(range, element) != std::ranges::end(range);
}

template <typename Range, typename Elements>
bool contains_all(const Range& range, const Elements& elements) {
  return std::ranges::all_of(elements,
                             [&](const auto& element) { return contains(range, element); });
}

template <typename Container, typename Element>
void append_unique(Container& container, Element&& element) {
  if (!contains(container, element)) container.push_back(std::forward<Element>(element));
}

template <typename OperatorType>
OperatorType* get_operator(PlanNode& node) {
  return std::get_if<OperatorType>(&node.operation);
}

// Returns a node with the row estimate of its first child.
PlanNode make_node(Operator operation, PlanNode child);
PlanNode make_node(Operator operation, PlanNode left, PlanNode right);
// These return `child` itself if the list is empty.
PlanNode add_filter(PlanNode child, std::vector<Expression> filters);
PlanNode add_projection(PlanNode child, std::vector<NamedExpression> expressions);
// Returns the column that holds `expression`, which is added to `projection` unless it is one.
ColumnId define_column(QueryPlan& plan, Expression expression,
                       std::vector<NamedExpression>& projection);
// Returns the column of `aggregate`, after adding it to `grouping` unless that has an equal one.
ColumnId add_unique_aggregate(QueryPlan& plan, AggregateOperator& grouping, Aggregate aggregate,
                              Type type);
// Returns whether the aggregation cannot be split into a partial and a combining one.
inline bool is_holistic(const AggregateOperator& grouping) {
  return std::ranges::any_of(grouping.aggregates, &Aggregate::is_holistic);
}
Expression make_column(const QueryPlan& plan, ColumnId column_id);

// Calls `visit` for `node` and its descendants, children first.
void visit_plan(PlanNode& node, absl::FunctionRef<void(PlanNode&)> visit);
void visit_plan(const PlanNode& node, absl::FunctionRef<void(const PlanNode&)> visit);

// Tests the expressions of the filters, joins, projections and unnests in `node`.
bool has_expression(PlanNode& node, bool (*predicate)(const Expression&));
bool has_volatile_expression(PlanNode& node);

void visit_column_definitions(Operator& operation, absl::FunctionRef<void(ColumnId&)> visit);
// Visits every reference of the operator itself to a column.
void visit_column_references(Operator& operation, absl::FunctionRef<void(ColumnId&)> visit);
void visit_column_references(const Expression& expression, absl::FunctionRef<void(ColumnId)> visit);
// Returns the columns that the operator creates.
std::vector<ColumnId> get_defined_columns(const Operator& operation);
// Returns whether the columns of that child are available above the node. An aggregate passes only
// its keys, and is reported as passing nothing.
bool passes_child_columns(const Operator& operation, size_t child_index);
// Returns every column that `node` can emit.
ColumnSet get_available_columns(const PlanNode& node);
// The same, in ascending order.
std::vector<ColumnId> list_available_columns(const PlanNode& node);

template <typename Predicate>
bool has_subexpression(const Expression& expression, Predicate predicate) {
  poll_interrupts();
  return predicate(expression) ||
         std::ranges::any_of(expression.arguments, [&](const Expression& argument) {
           return has_subexpression(argument, predicate);
         });
}

bool reads_any(const Expression& expression, const ColumnSet& columns);
bool reads_only(const Expression& expression, const ColumnSet& columns);
bool is_volatile(const Expression& expression);
// Includes volatile expressions, which a rewrite must not move to where rows may be replicated.
bool is_coordinator_only(const Expression& expression);
// Excludes the volatile expressions that a data node can evaluate.
bool has_coordinator_call(const Expression& expression);
// Replaces the references to the defined columns by their definitions.
void substitute_columns(Expression& expression, const ColumnDefinitions& definitions);

// Replaces the definitions of the mapped columns and the references to them.
void rename_columns(PlanNode& node, const ColumnMap& columns);
void rename_columns(Expression& expression, const ColumnMap& columns);
void rename_column(ColumnId& column_id, const ColumnMap& columns);
// Gives all columns that `node` and its descendants define new ids, and returns those.
ColumnMap renumber_columns(QueryPlan& plan, PlanNode& node);

// Returns the value of `column_id` if a projection near the top of `node` defines it as a constant.
const Value* find_constant(PlanNode& node, ColumnId column_id);

// Returns the kind that gives the same rows with the children swapped, or nullopt if there is none.
std::optional<JoinKind> get_swapped_kind(JoinKind kind);

}  // namespace mpp
