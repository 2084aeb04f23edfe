#include "coordinator/load/write_plan.h"

#include <algorithm>
#include <numeric>

#include "coordinator/cluster/node_client.h"
#include "coordinator/load/partitions.h"
#include "coordinator/load/plan_stack.h"
#include "coordinator/query/binder/bound_query.h"
#include "execution/runtime/columns.h"
#include "host/host_objects.h"

extern "C" {
#include "nodes/execnodes.h"
#include "optimizer/optimizer.h"
#include "partitioning/partdesc.h"
#include "utils/lsyscache.h"
#include "utils/partcache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

// Host code.
BooleanTest* make_violation(void* constraint) {
  BooleanTest* test = makeNode(BooleanTest);
  test->arg = static_cast<Expr*>(constraint);
  test->booltesttype = IS_FALSE;
  return test;
}

// Host code.
Node* substitute_domain_value(Node* node, void* column) {
  if (node == nullptr) return nullptr;
  if (!IsA(node, CoerceToDomainValue)) {
    return expression_tree_mutator_impl(node, substitute_domain_value, column);
  }
  const auto* value = as<CoerceToDomainValue>(node);
  return as_node(makeRelabelType(as<Expr>(column), value->typeId, value->typeMod, value->collation,
                                 COERCE_IMPLICIT_CAST));
}

// Returns a predicate for each constraint of each column's domain, which is true if it is violated.
List* list_domain_violations(Relation relation) {
  return call_host([&] {
    List* violations = NIL;
    for (int index = 0; index < RelationGetNumberOfAttributes(relation); ++index) {
      const Form_pg_attribute attribute = TupleDescAttr(RelationGetDescr(relation), index);
      if (attribute->attisdropped || !DomainHasConstraints(attribute->atttypid)) continue;
      Var* column = makeVar(1, attribute->attnum, attribute->atttypid, attribute->atttypmod,
                            attribute->attcollation, 0);
      // The memory context's reset callback reads the reference.
      auto* reference = palloc_object(DomainConstraintRef);
      InitDomainConstraintRef(attribute->atttypid, reference, CurrentMemoryContext, false);
      foreach_node(DomainConstraintState, constraint, reference->constraints) {
        if (constraint->constrainttype == DOM_CONSTRAINT_CHECK) {
          Node* check = substitute_domain_value(as_node(constraint->check_expr), column);
          violations = lappend(violations, make_violation(check));
          continue;
        }
        NullTest* test = makeNode(NullTest);
        test->arg = as<Expr>(column);
        test->nulltesttype = IS_NULL;
        violations = lappend(violations, test);
      }
    }
    return violations;
  });
}

// Host code. Returns null if the table is not a partition, or may hold any row.
Node* get_partition_constraint(Relation relation) {
  List* conjuncts = RelationGetPartitionQual(relation);
  return conjuncts != NIL ? as_node(make_ands_explicit(conjuncts)) : nullptr;
}

bool can_check_on_nodes(Relation relation, List* violations) {
  foreach_ptr(Node, violation, violations) {
    if (call_host([&] { return contain_volatile_functions(violation); }) ||
        !can_filter_on_nodes(list_stored_relations(relation).at(0), violation)) {
      return false;
    }
  }
  return true;
}

Expression make_source_expression(const ColumnSource& source, Type type) {
  const auto* value = std::get_if<Value>(&source);
  return value != nullptr ? make_constant(*value, type)
                          : make_column(std::get<ColumnId>(source), type);
}

// Binds it as the filter of a scan, whose columns are then replaced.
Expression bind_predicate(Relation relation, const TableDescriptor& table, Node* predicate,
                          const std::vector<ColumnSource>& sources) {
  List* filters = call_host([&] { return lappend(NIL, predicate); });
  PlanNode node =
      bind_table_scan(list_stored_relations(relation).at(0), NIL, filters, {}).plan.root;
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
  return conjunction;
}

// One exchange must serve all partitions.
bool can_route_on_nodes(Relation relation) {
  // Listing the partitions locks them all, which thousands of them would make expensive.
  if (call_host([&] { return RelationGetPartitionDesc(relation, true); })->nparts >
      kMaxWrittenPartitionCount) {
    return false;
  }
  const std::vector<Oid> leaf_oids = list_stored_relations(relation);
  if (relation->trigdesc != nullptr || leaf_oids.empty() ||
      leaf_oids.size() > kMaxWrittenPartitionCount) {
    return false;
  }
  std::shared_ptr<const TableDescriptor> first_table;
  return std::ranges::all_of(leaf_oids, [&](Oid leaf_oid) {
    const OpenRelation leaf(leaf_oid, NoLock);
    if (!is_interchangeable_partition(relation, leaf.get()) || !can_write_on_nodes(leaf.get())) {
      return false;
    }
    const std::shared_ptr<const TableDescriptor> table = describe_table(leaf.get());
    if (!first_table) first_table = table;
    return table->placement == first_table->placement &&
           table->distribution_columns == first_table->distribution_columns;
  });
}

// Fills write.partitions, and returns the index of a row's partition. The last entry is the table
// itself, for the rows that have none; the session raises the error for them.
Expression add_partitions(Relation relation, const std::vector<ColumnSource>& sources,
                          WriteOperator& write) {
  constexpr Type kIndexType{TypeId::kInt32};
  const Expression always = make_constant(int64_t{1}, {TypeId::kBool});
  WriteOperator unrouted = write;
  unrouted.violations = {always};
  Expression route = make_operation(ExpressionKind::kCase, kIndexType, {});
  for (const Oid leaf_oid : list_stored_relations(relation)) {
    const OpenRelation leaf(leaf_oid, NoLock);
    const std::shared_ptr<const TableDescriptor> table = describe_table(leaf.get());
    Node* constraint = call_host([&] { return get_partition_constraint(leaf.get()); });
    route.arguments.push_back(
        constraint != nullptr ? bind_predicate(leaf.get(), *table, constraint, sources) : always);
    route.arguments.push_back(make_constant(std::ssize(write.partitions), kIndexType));
    WriteOperator& partition = write.partitions.emplace_back(unrouted);
    partition.schema = table->schema;
    partition.violations = bind_violations(leaf.get(), *table, sources);
    partition.relation_oid = leaf_oid;
  }
  route.arguments.push_back(make_constant(std::ssize(write.partitions), kIndexType));
  write.partitions.push_back(std::move(unrouted));
  return route;
}

}  // namespace

List* list_violations(Relation relation) {
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  return call_host([&] {
    List* violations = NIL;
    for (int index = 0; constraints != nullptr && index < constraints->num_check; ++index) {
      if (!constraints->check[index].ccenforced) continue;
      violations =
          lappend(violations, make_violation(stringToNode(constraints->check[index].ccbin)));
    }
    if (Node* constraint = get_partition_constraint(relation)) {
      violations = lappend(violations, make_violation(constraint));
    }
    return violations;
  });
}

std::vector<Expression> bind_violations(Relation relation, const TableDescriptor& table,
                                        const std::vector<ColumnSource>& sources,
                                        bool checks_domains) {
  std::vector<Expression> violations;
  for (size_t index = 0; index < sources.size(); ++index) {
    const ColumnSchema& column = table.schema.columns[index];
    if (!TupleDescAttr(RelationGetDescr(relation), column.column_number - 1)->attnotnull) continue;
    violations.push_back(make_operation(ExpressionKind::kIsNull, {TypeId::kBool},
                                        {make_source_expression(sources[index], column.type)}));
  }
  List* predicates = list_violations(relation);
  if (checks_domains) {
    List* domain_predicates = list_domain_violations(relation);
    predicates = call_host([&] { return list_concat(domain_predicates, predicates); });
  }
  foreach_ptr(Node, violation, predicates) {
    violations.push_back(bind_predicate(relation, table, violation, sources));
  }
  return violations;
}

std::vector<ColumnId> select_distribution_key(const TableDescriptor& table,
                                              const std::vector<ColumnId>& columns) {
  std::vector<ColumnId> keys;
  for (const ColumnNumber column_number : table.distribution_columns) {
    keys.push_back(columns[table.get_column_index(column_number)]);
  }
  return keys;
}

const char* find_write_obstacle(Relation relation) {
  if (relation->trigdesc != nullptr) return "a table with triggers or foreign keys";
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  if (constraints != nullptr && constraints->has_generated_virtual) {
    return "a virtual generated column";
  }
  if (!can_check_on_nodes(relation, list_violations(relation))) {
    return "a CHECK or partition constraint that only the coordinator can evaluate";
  }
  return describe_table(relation)->schema.columns.empty() ? "a table without columns" : nullptr;
}

bool can_write_on_nodes(Relation relation) {
  if (relation->rd_rel->relkind == RELKIND_PARTITIONED_TABLE) return can_route_on_nodes(relation);
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  return is_distributed_table(relation) && find_write_obstacle(relation) == nullptr &&
         (constraints == nullptr || !constraints->has_generated_stored);
}

bool can_check_domains_on_nodes(Relation relation) {
  return can_check_on_nodes(relation, list_domain_violations(relation));
}

std::optional<Expression> bind_row_predicate(Relation relation, Node* predicate,
                                             const std::vector<ColumnSource>& sources) {
  if (!can_check_on_nodes(relation, call_host([&] { return lappend(NIL, predicate); }))) return {};
  return bind_predicate(relation, *describe_stored_relation(relation), predicate, sources);
}

bool references_columns(const Expression& expression, std::span<const ColumnId> columns) {
  std::vector<ColumnId> referenced_columns;
  add_referenced_columns(referenced_columns, expression);
  return !intersect_columns(referenced_columns, columns).empty();
}

std::vector<NodeIndex> list_data_nodes() {
  std::vector<NodeIndex> node_indexes(get_node_count());
  std::iota(node_indexes.begin(), node_indexes.end(), 0);
  return node_indexes;
}

void set_write_root(QueryPlan& plan, PlanNode input, std::vector<NodeIndex> input_nodes,
                    Relation relation, const std::vector<ColumnSource>& sources, bool is_rewrite) {
  const std::shared_ptr<const TableDescriptor> table = describe_stored_relation(relation);
  PlanStack stack(plan, std::move(input), std::move(input_nodes));
  WriteOperator write{.schema = table->schema,
                      .is_replicated = table->placement == Placement::kReplicated,
                      .relation_oid = RelationGetRelid(relation)};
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
  std::vector<Expression> violations;
  // A COPY scan leaves a violating line to the host, whose error then names the line.
  auto* copy_scan = std::get_if<CopyScanOperator>(&stack.get_top().operation);
  if (!is_rewrite) {
    violations = bind_violations(relation, *table, sources, copy_scan != nullptr);
  }
  std::optional<Expression> route;
  if (!is_distributed_table(relation)) {
    route = add_partitions(relation, sources, write);
    violations.push_back(make_comparison(Comparison::kEqual, *route, route->arguments.back()));
  }
  for (Expression& violation : violations) {
    const bool is_checked_by_scan =
        copy_scan != nullptr && !references_columns(violation, copy_scan->default_columns);
    // The partitions have all constraints of their table.
    if (!is_checked_by_scan && route) continue;
    (is_checked_by_scan ? copy_scan->violations : write.violations).push_back(std::move(violation));
  }
  std::vector<ColumnId> columns;
  add_columns(columns, write.columns);
  ExchangeOperator exchange{.kind = ExchangeKind::kRepartition,
                            .keys = select_distribution_key(*table, write.columns),
                            .receivers = list_data_nodes()};
  std::vector<ColumnId> sent_columns = columns;
  // Round-robin rows stay where they are if all nodes produce them. A NULL locator spreads them.
  if (table->placement == Placement::kRoundRobin &&
      (is_rewrite || stack.get_nodes() != exchange.receivers)) {
    exchange.is_keyed_by_locator = true;
    exchange.keys = {sent_columns.emplace_back(plan.add_column({TypeId::kInt64}))};
    constants.expressions.push_back({exchange.keys[0], make_constant({}, {TypeId::kInt64})});
  }
  if (!constants.expressions.empty()) stack.add_operator(std::move(constants), sent_columns);
  if (!exchange.keys.empty()) stack.add_exchange(std::move(exchange), columns);
  if (route) {
    write.partition_column = columns.emplace_back(plan.add_column(route->type));
    stack.add_operator(ProjectOperator{{{write.partition_column, std::move(*route)}}}, columns);
  }
  stack.finish_with_write(std::move(write));
}

}  // namespace mpp
