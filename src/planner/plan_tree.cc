#include "planner/plan_tree.h"

#include <absl/functional/overload.h>

namespace mpp {
namespace {

class ReferenceVisitor {
 public:
  explicit ReferenceVisitor(absl::FunctionRef<void(ColumnId&)> visit) : visit_(visit) {}

  template <typename... Fields>
  void visit_all(Fields&... fields) {
    (visit(fields), ...);
  }

 private:
  void visit(ColumnId& column_id) { visit_(column_id); }
  void visit(Expression& root) {
    visit_expression(root, [&](Expression& expression) {
      if (expression.kind == ExpressionKind::kColumn) visit_(expression.column_id);
    });
  }
  void visit(NamedExpression& named) { visit(named.expression); }
  void visit(SortKey& key) { visit(key.column_id); }
  void visit(Aggregate& aggregate) {
    visit_all(aggregate.argument, aggregate.filter, aggregate.distinct_fields, aggregate.weight);
  }
  void visit(WindowFunction& function) { visit_all(function.arguments, function.filter); }
  void visit(std::pair<ColumnId, ColumnId>& pair) { visit_all(pair.first, pair.second); }
  template <typename T>
  void visit(std::optional<T>& optional) {
    if (optional) visit(*optional);
  }
  template <typename T>
  void visit(std::vector<T>& elements) {
    for (T& element : elements) visit(element);
  }

  absl::FunctionRef<void(ColumnId&)> visit_;
};

void collect_available_columns(const PlanNode& node, ColumnSet& columns) {
  poll_interrupts();
  for (const ColumnId column_id : get_defined_columns(node.operation)) columns.insert(column_id);
  if (const auto* aggregate = std::get_if<AggregateOperator>(&node.operation);
      aggregate != nullptr && aggregate->grouping_sets.empty()) {
    columns.insert(aggregate->keys.begin(), aggregate->keys.end());
  }
  for (size_t index = 0; index < node.children.size(); ++index) {
    if (passes_child_columns(node.operation, index)) {
      collect_available_columns(node.children[index], columns);
    }
  }
}

bool has_operator_expression(const Operator& operation, bool (*predicate)(const Expression&)) {
  return std::visit(
      absl::Overload{
          [&](const FilterOperator& filter) {
            return std::ranges::any_of(filter.filters, predicate);
          },
          [&](const JoinOperator& join) { return std::ranges::any_of(join.conditions, predicate); },
          [&](const ProjectOperator& project) {
            return std::ranges::any_of(project.expressions, predicate,
                                       &NamedExpression::expression);
          },
          [&](const UnnestOperator& unnest) { return predicate(unnest.call); },
          [](const auto&) { return false; }},
      operation);
}

}  // namespace

PlanNode make_node(Operator operation, PlanNode child) {
  poll_interrupts();
  PlanNode node{.operation = std::move(operation),
                .estimated_row_count = child.estimated_row_count};
  node.children.push_back(std::move(child));
  return node;
}

PlanNode make_node(Operator operation, PlanNode left, PlanNode right) {
  PlanNode node = make_node(std::move(operation), std::move(left));
  node.children.push_back(std::move(right));
  return node;
}

PlanNode add_filter(PlanNode child, std::vector<Expression> filters) {
  if (filters.empty()) return child;
  return make_node(FilterOperator{std::move(filters)}, std::move(child));
}

PlanNode add_projection(PlanNode child, std::vector<NamedExpression> expressions) {
  if (expressions.empty()) return child;
  return make_node(ProjectOperator{std::move(expressions)}, std::move(child));
}

ColumnId define_column(QueryPlan& plan, Expression expression,
                       std::vector<NamedExpression>& projection) {
  poll_interrupts();
  if (expression.kind == ExpressionKind::kColumn) return expression.column_id;
  const auto existing = std::ranges::find(projection, expression, &NamedExpression::expression);
  if (existing != projection.end() && !is_volatile(expression)) return existing->column_id;
  const ColumnId column_id = plan.add_column(expression.type);
  projection.push_back({column_id, std::move(expression)});
  return column_id;
}

ColumnId add_unique_aggregate(QueryPlan& plan, AggregateOperator& grouping, Aggregate aggregate,
                              Type type) {
  for (const Aggregate& other : grouping.aggregates) {
    aggregate.column_id = other.column_id;
    if (aggregate == other) return other.column_id;
  }
  aggregate.column_id = plan.add_column(type);
  grouping.aggregates.push_back(aggregate);
  return aggregate.column_id;
}

Expression make_column(const QueryPlan& plan, ColumnId column_id) {
  return make_column(column_id, plan.column_types[column_id]);
}

void visit_column_definitions(Operator& operation, absl::FunctionRef<void(ColumnId&)> visit) {
  poll_interrupts();
  const auto visit_named = [&](auto& elements) {
    for (auto& element : elements) visit(element.column_id);
  };
  const auto visit_ids = [&](std::vector<ColumnId>& ids) { std::ranges::for_each(ids, visit); };
  std::visit(absl::Overload{[&](ScanOperator& scan) { visit_named(scan.columns); },
                            [&](ValuesOperator& values) { visit_ids(values.columns); },
                            [&](PostgresScanOperator& scan) { visit_ids(scan.columns); },
                            [&](ProjectOperator& project) { visit_named(project.expressions); },
                            [&](WindowOperator& window) { visit_named(window.functions); },
                            [&](AppendOperator& append) { visit_ids(append.columns); },
                            [&](SharedScanOperator& scan) { visit_ids(scan.columns); },
                            [&](UnnestOperator& unnest) { visit_ids(unnest.columns); },
                            [&](ExpandOperator& expand) {
                              visit_ids(expand.set_keys);
                              visit(expand.set_index_column);
                            },
                            [&](JoinOperator& join) {
                              if (join.kind == JoinKind::kMark) visit(join.mark_column);
                            },
                            [&](AggregateOperator& grouping) {
                              visit_named(grouping.aggregates);
                              if (grouping.group_join && grouping.group_join->key_count_column)
                                visit(*grouping.group_join->key_count_column);
                              if (grouping.grouping_sets.empty()) return;
                              visit_ids(grouping.set_keys);
                              visit(grouping.set_index_column);
                            },
                            [](auto&) {}},
             operation);
}

void visit_plan(PlanNode& node, absl::FunctionRef<void(PlanNode&)> visit) {
  poll_interrupts();
  for (PlanNode& child : node.children) visit_plan(child, visit);
  visit(node);
}

void visit_plan(const PlanNode& node, absl::FunctionRef<void(const PlanNode&)> visit) {
  visit_plan(const_cast<PlanNode&>(node), [&](PlanNode& descendant) { visit(descendant); });
}

bool reads_any(const Expression& expression, const ColumnSet& columns) {
  bool is_found = false;
  visit_column_references(expression, [&](ColumnId id) { is_found |= columns.contains(id); });
  return is_found;
}

bool has_volatile_expression(PlanNode& node) { return has_expression(node, is_volatile); }

bool has_expression(PlanNode& node, bool (*predicate)(const Expression&)) {
  bool result = false;
  visit_plan(node,
             [&](PlanNode& part) { result |= has_operator_expression(part.operation, predicate); });
  return result;
}

void visit_column_references(Operator& operation, absl::FunctionRef<void(ColumnId&)> visit) {
  poll_interrupts();
  ReferenceVisitor visitor(visit);
  std::visit(absl::Overload{
                 [&](ScanOperator& scan) { visitor.visit_all(scan.filters); },
                 [&](FilterOperator& filter) { visitor.visit_all(filter.filters); },
                 [&](ProjectOperator& project) { visitor.visit_all(project.expressions); },
                 [&](JoinOperator& join) {
                   visitor.visit_all(join.left_keys, join.right_keys, join.conditions,
                                     join.in_columns);
                 },
                 [&](AggregateOperator& grouping) {
                   visitor.visit_all(grouping.keys, grouping.aggregates);
                 },
                 [&](ExpandOperator& expand) { visitor.visit_all(expand.keys, expand.sets); },
                 [&](SortOperator& sort) { visitor.visit_all(sort.keys); },
                 [&](WindowOperator& window) {
                   visitor.visit_all(window.partition_keys, window.order_keys, window.functions);
                 },
                 [&](RankFilterOperator& filter) {
                   visitor.visit_all(filter.partition_keys, filter.order_key);
                 },
                 [&](AppendOperator& append) { visitor.visit_all(append.child_columns); },
                 [&](ExchangeOperator& exchange) {
                   visitor.visit_all(exchange.keys, exchange.merge_keys);
                 },
                 [&](UnnestOperator& unnest) { visitor.visit_all(unnest.call); }, [](auto&) {}},
             operation);
}

void visit_column_references(const Expression& expression,
                             absl::FunctionRef<void(ColumnId)> visit) {
  poll_interrupts();
  visit_expression(expression, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kColumn) visit(node.column_id);
  });
}

std::vector<ColumnId> get_defined_columns(const Operator& operation) {
  std::vector<ColumnId> columns;
  // The visitor changes nothing.
  visit_column_definitions(const_cast<Operator&>(operation),
                           [&](ColumnId id) { columns.push_back(id); });
  return columns;
}

bool passes_child_columns(const Operator& operation, size_t child_index) {
  if (const auto* join = std::get_if<JoinOperator>(&operation)) {
    using enum JoinKind;
    return child_index == 0 ? join->kind != kRightSemi && join->kind != kRightAnti
                            : join->kind != kSemi && join->kind != kAnti && join->kind != kMark;
  }
  return !std::holds_alternative<AggregateOperator>(operation) &&
         !std::holds_alternative<AppendOperator>(operation);
}

ColumnSet get_available_columns(const PlanNode& node) {
  ColumnSet columns;
  collect_available_columns(node, columns);
  return columns;
}

bool reads_only(const Expression& expression, const ColumnSet& columns) {
  return !has_subexpression(expression, [&](const Expression& node) {
    return node.kind == ExpressionKind::kColumn && !columns.contains(node.column_id);
  });
}

bool is_volatile(const Expression& expression) {
  return has_subexpression(expression, [](const Expression& node) { return node.is_volatile; });
}

bool is_coordinator_only(const Expression& expression) {
  return has_subexpression(expression, [](const Expression& node) {
    return node.is_coordinator_only || node.is_volatile;
  });
}

bool has_coordinator_call(const Expression& expression) {
  return has_subexpression(expression,
                           [](const Expression& node) { return node.is_coordinator_only; });
}

void substitute_columns(Expression& expression, const ColumnDefinitions& definitions) {
  poll_interrupts();
  if (expression.kind != ExpressionKind::kColumn) {
    for (Expression& argument : expression.arguments) substitute_columns(argument, definitions);
  } else if (const auto entry = definitions.find(expression.column_id);
             entry != definitions.end()) {
    const Type type = expression.type;
    expression = entry->second;
    // A reference carries the PostgreSQL type that its consumer expects, such as text for a
    // varchar.
    if (expression.kind == ExpressionKind::kColumn) expression.type = type;
  }
}

void rename_column(ColumnId& column_id, const ColumnMap& columns) {
  if (const auto entry = columns.find(column_id); entry != columns.end()) column_id = entry->second;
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

ColumnMap renumber_columns(QueryPlan& plan, PlanNode& node) {
  ColumnMap columns;
  visit_plan(node, [&](PlanNode& part) {
    for (const ColumnId column_id : get_defined_columns(part.operation)) {
      columns[column_id] = plan.add_column(plan.column_types[column_id]);
    }
  });
  rename_columns(node, columns);
  return columns;
}

std::vector<ColumnId> list_available_columns(const PlanNode& node) {
  const ColumnSet columns = get_available_columns(node);
  std::vector<ColumnId> list(columns.begin(), columns.end());
  std::ranges::sort(list);
  return list;
}

const Value* find_constant(PlanNode& node, ColumnId column_id) {
  if (const auto* project = get_operator<ProjectOperator>(node)) {
    for (const auto& [defined_id, expression] : project->expressions) {
      if (defined_id == column_id && expression.kind == ExpressionKind::kConstant) {
        return &expression.value;
      }
    }
  } else if (!get_operator<WindowOperator>(node)) {
    return nullptr;
  }
  return find_constant(node.children[0], column_id);
}

std::optional<JoinKind> get_swapped_kind(JoinKind kind) {
  using enum JoinKind;
  constexpr std::pair<JoinKind, JoinKind> kPairs[] = {
      {kInner, kInner}, {kFull, kFull}, {kLeft, kRight}, {kSemi, kRightSemi}, {kAnti, kRightAnti}};
  for (const auto& [first, second] : kPairs) {
    if (kind == first) return second;
    if (kind == second) return first;
  }
  return std::nullopt;
}

}  // namespace mpp
