#include "coordinator/load/write_plan.h"

#include <algorithm>
#include <numeric>

#include "coordinator/cluster/node_client.h"
#include "coordinator/query/binder/bound_query.h"
#include "execution/runtime/columns.h"

extern "C" {
#include "optimizer/optimizer.h"
}

namespace mpp {
namespace {

uint32_t find_max_id(const PlanNode& node) {
  uint32_t id = node.id;
  for (const PlanNode& child : node.children) id = std::max(id, find_max_id(child));
  return id;
}

// Round-robin rows need no exchange if all nodes produce them; otherwise any key spreads them.
std::vector<ColumnId> choose_keys(const TableDescriptor& table,
                                  const std::vector<ColumnId>& columns, size_t input_node_count) {
  std::vector<ColumnId> keys;
  for (const ColumnNumber column_number : table.distribution_columns) {
    keys.push_back(columns[table.get_column_index(column_number)]);
  }
  if (table.placement == Placement::kHash || input_node_count == get_node_count()) return keys;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (table.schema.columns[index].type.id != TypeId::kOpaque) keys.push_back(columns[index]);
  }
  return keys;
}

// Returns a `constraint IS FALSE` for each enforced CHECK constraint.
List* list_violations(Relation relation) {
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  return call_host([&] {
    List* violations = NIL;
    for (int index = 0; constraints != nullptr && index < constraints->num_check; ++index) {
      if (!constraints->check[index].ccenforced) continue;
      BooleanTest* test = makeNode(BooleanTest);
      test->arg = static_cast<Expr*>(stringToNode(constraints->check[index].ccbin));
      test->booltesttype = IS_FALSE;
      violations = lappend(violations, test);
    }
    return violations;
  });
}

Expression make_source_expression(const ColumnSource& source, Type type) {
  const auto* value = std::get_if<Value>(&source);
  return value != nullptr ? make_constant(*value, type)
                          : make_column(std::get<ColumnId>(source), type);
}

std::vector<Expression> bind_violations(Relation relation, const TableDescriptor& table,
                                        const std::vector<ColumnSource>& sources) {
  std::vector<Expression> violations;
  for (size_t index = 0; index < sources.size(); ++index) {
    const ColumnSchema& column = table.schema.columns[index];
    if (!TupleDescAttr(RelationGetDescr(relation), column.column_number - 1)->attnotnull) continue;
    violations.push_back(make_operation(ExpressionKind::kIsNull, {TypeId::kBool},
                                        {make_source_expression(sources[index], column.type)}));
  }
  // Each is bound as the filter of a scan, whose columns are then replaced.
  foreach_ptr(Node, violation, list_violations(relation)) {
    List* filters = call_host([&] { return lappend(NIL, violation); });
    PlanNode node = bind_table_scan(RelationGetRelid(relation), NIL, filters, {}).plan.root;
    const auto* filter = std::get_if<FilterOperator>(&node.operation);
    Expression conjunction = make_operation(ExpressionKind::kAnd, {TypeId::kBool},
                                            {make_constant(int64_t{1}, {TypeId::kBool})});
    if (filter != nullptr && !filter->filters.empty()) conjunction.arguments = filter->filters;
    const auto& scan =
        std::get<ScanOperator>((filter != nullptr ? node.children[0] : node).operation);
    visit_expression(conjunction, [&](Expression& part) {
      if (part.kind != ExpressionKind::kColumn) return;
      const auto column = std::ranges::find(scan.columns, part.column_id, &ScanColumn::column_id);
      part = make_source_expression(sources[table.get_column_index(column->schema.column_number)],
                                    part.type);
    });
    violations.push_back(std::move(conjunction));
  }
  return violations;
}

}  // namespace

bool can_write_on_nodes(Relation relation) {
  if (!is_distributed_table(relation) || relation->trigdesc != nullptr ||
      relation->rd_rel->relispartition) {
    return false;
  }
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  if (constraints != nullptr &&
      (constraints->has_generated_stored || constraints->has_generated_virtual)) {
    return false;
  }
  foreach_ptr(Node, violation, list_violations(relation)) {
    if (call_host([&] { return contain_volatile_functions(violation); }) ||
        !can_filter_on_nodes(RelationGetRelid(relation), violation)) {
      return false;
    }
  }
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  // The copies of a replicated table must agree on row ids, which node 0 assigns to the session.
  return table->placement != Placement::kReplicated && !table->schema.columns.empty();
}

std::vector<NodeIndex> list_data_nodes() {
  std::vector<NodeIndex> node_indexes(get_node_count());
  std::iota(node_indexes.begin(), node_indexes.end(), 0);
  return node_indexes;
}

void set_write_root(QueryPlan& plan, PlanNode input, std::vector<NodeIndex> input_nodes,
                    Relation relation, const std::vector<ColumnSource>& sources) {
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  uint32_t last_id = find_max_id(input);
  const auto add_parent = [&](Operator operation, std::vector<ColumnId> output_columns) {
    PlanNode parent{std::move(operation), {}, std::move(output_columns), ++last_id};
    parent.estimated_row_count = parent.output_columns.empty() ? 0 : input.estimated_row_count;
    parent.children.push_back(std::move(input));
    input = std::move(parent);
  };

  WriteOperator write{.schema = table->schema};
  ProjectOperator constants;
  for (uint32_t index = 0; index < sources.size(); ++index) {
    const ColumnSchema& column = table->schema.columns[index];
    if (const auto* value = std::get_if<Value>(&sources[index])) {
      write.columns.push_back(plan.add_column(column.type));
      constants.expressions.push_back({write.columns.back(), make_constant(*value, column.type)});
    } else {
      write.columns.push_back(std::get<ColumnId>(sources[index]));
    }
  }
  // A COPY scan leaves a violating line to the host, whose error then names the line.
  auto* copy_scan = std::get_if<CopyScanOperator>(&input.operation);
  (copy_scan != nullptr ? copy_scan->violations : write.violations) =
      bind_violations(relation, *table, sources);
  std::vector<ColumnId> columns;
  add_columns(columns, write.columns);
  if (!constants.expressions.empty()) add_parent(std::move(constants), columns);
  if (auto keys = choose_keys(*table, write.columns, input_nodes.size()); !keys.empty()) {
    add_parent(ExchangeOperator{ExchangeKind::kRepartition, std::move(keys), input_nodes,
                                list_data_nodes()},
               columns);
    input_nodes = list_data_nodes();
  }
  add_parent(std::move(write), {});
  add_parent(ExchangeOperator{.senders = input_nodes, .receivers = {kCoordinatorIndex}}, {});
  plan.root = std::move(input);
}

}  // namespace mpp
