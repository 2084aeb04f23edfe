#include "coordinator/load/row_constraints.h"

#include <absl/cleanup/cleanup.h>
#include <algorithm>

#include "common/serialization.h"
#include "coordinator/analysis/function_properties.h"
#include "coordinator/load/partition_route.h"
#include "coordinator/load/partitions.h"
#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/evaluation_error.h"
#include "execution/pipeline/columns.h"
#include "planner/expression_constructors.h"
#include "planner/plan_tree.h"
#include "postgres/datum_conversion.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "catalog/pg_proc.h"
#include "executor/execPartition.h"
#include "executor/executor.h"
#include "optimizer/optimizer.h"
#include "utils/lsyscache.h"
#include "utils/partcache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

// C-style code.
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
  return call_postgres([&] {
    List* violations = NIL;
    for (int index = 0; index < RelationGetNumberOfAttributes(relation); ++index) {
      const Form_pg_attribute attribute = TupleDescAttr(RelationGetDescr(relation), index);
      if (attribute->attisdropped || !DomainHasConstraints(attribute->atttypid)) continue;
      Node* column = make_attribute_var(1, *attribute);
      // The memory context's reset callback reads the reference.
      auto* reference = palloc_object(DomainConstraintRef);
      InitDomainConstraintRef(attribute->atttypid, reference, CurrentMemoryContext, false);
      foreach_node(DomainConstraintState, constraint, reference->constraints) {
        if (constraint->constrainttype == DOM_CONSTRAINT_CHECK) {
          Node* check = substitute_domain_value(as_node(constraint->check_expr), column);
          violations = lappend(violations, make_violation(check));
        } else {
          violations = lappend(violations, make_null_test(column, IS_NULL));
        }
      }
    }
    return violations;
  });
}

// C-style code. Returns null if the table is not a partition, or may hold any row.
Node* get_partition_constraint(Relation relation) {
  List* conjuncts = RelationGetPartitionQual(relation);
  return conjuncts != NIL ? as_node(make_ands_explicit(conjuncts)) : nullptr;
}

// Binds `predicate` as the filter of a scan. The binder evaluates stable expressions, such as
// now(), once for all nodes.
PlanNode bind_filtered_scan(Relation relation, Node* predicate) {
  List* filters = call_postgres([&] { return lappend(NIL, predicate); });
  PlanState state{.type = T_ResultState, .state = call_postgres(CreateExecutorState)};
  const absl::Cleanup free_executor = [&] { MemoryContextDelete(state.state->es_query_cxt); };
  state.ps_ExprContext = call_postgres([&] { return MakePerTupleExprContext(state.state); });
  return bind_table_scan(RelationGetRelid(relation), NIL, filters, {&state}).plan.root;
}

// PostgreSQL raises the error of a stable expression only if a row reaches it.
bool has_failing_stable_part(Relation relation, Node* predicate) {
  PlanNode node;
  try {
    run_in_subtransaction([&] { node = bind_filtered_scan(relation, predicate); });
  } catch (const PostgresError& error) {
    if (!is_evaluation_error(error)) throw;
    return true;
  }
  // The binder leaves such an expression in a branch for the session.
  const auto* filter = std::get_if<FilterOperator>(&node.operation);
  return filter != nullptr && std::ranges::any_of(filter->filters, is_coordinator_only);
}

bool can_check_on_nodes(Relation relation, List* violations) {
  // A query must not start while a load is running.
  const FunctionProperties properties = analyze_expression(violations);
  if (reads_pseudocolumn(violations) || properties.may_run_query || properties.is_volatile() ||
      properties.effect != Effect::kNone) {
    return false;
  }
  foreach_ptr(Node, violation, violations) {
    if (!can_filter_on_nodes(RelationGetRelid(relation), violation) ||
        (properties.is_mutable() && has_failing_stable_part(relation, violation))) {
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
  PlanNode node = bind_filtered_scan(relation, predicate);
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

}  // namespace

BooleanTest* make_violation(void* constraint) {
  BooleanTest* test = makeNode(BooleanTest);
  test->arg = static_cast<Expr*>(constraint);
  test->booltesttype = IS_FALSE;
  return test;
}

bool reads_pseudocolumn(void* expression) {
  return has_descendant(
      expression, [](Node* node, Index) { return IsA(node, Var) && as<Var>(node)->varattno <= 0; });
}

List* list_violations(Relation relation) {
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  return call_postgres([&] {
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
    predicates = call_postgres([&] { return list_concat(domain_predicates, predicates); });
  }
  foreach_ptr(Node, violation, predicates) {
    violations.push_back(bind_predicate(relation, table, violation, sources));
  }
  return violations;
}

std::optional<Expression> bind_row_predicate(Relation relation, Node* predicate,
                                             const std::vector<ColumnSource>& sources) {
  if (!can_check_on_nodes(relation, call_postgres([&] { return lappend(NIL, predicate); })))
    return {};
  return bind_predicate(relation, *describe_written_table(relation), predicate, sources);
}

bool can_check_domains_on_nodes(Relation relation) {
  return can_check_on_nodes(relation, list_domain_violations(relation));
}

bool can_check_constraints_on_nodes(Relation relation) {
  return can_check_on_nodes(relation, list_violations(relation));
}

bool can_route_on_nodes(Relation table) {
  if (describe_range_route(table)) return true;
  List* tests = call_postgres([&] {
    Node* route = make_partition_route(table);
    return route != nullptr ? lappend(NIL, make_null_test(route, IS_NULL)) : NIL;
  });
  return tests != NIL && can_check_on_nodes(table, tests);
}

Expression bind_partition_route(Relation relation, const TableDescriptor& table,
                                const std::vector<ColumnSource>& sources) {
  if (const std::optional<RangeRoute> ranges = describe_range_route(relation)) {
    const size_t index = table.get_column_index(ranges->key_column);
    Expression lookup =
        make_function("map_range", kInt64Type,
                      {make_source_expression(sources[index], table.schema.columns[index].type)});
    lookup.value = serialize(ranges->partition_oids);
    return make_coalesce(std::move(lookup), make_int64(ranges->null_partition_oid));
  }
  Node* route = call_postgres(
      [&] { return eval_const_expressions(nullptr, make_partition_route(relation)); });
  if (route == nullptr) {
    throw_error(sqlstate::kSerializationFailure,
                "a partition was attached to table \"{}\" during the statement",
                RelationGetRelationName(relation));
  }
  if (IsA(route, Const))
    return make_constant(DatumGetInt64(as<Const>(route)->constvalue), {TypeId::kInt64});
  // Binds it as the operand of a predicate.
  Node* test = call_postgres([&] { return make_null_test(route, IS_NULL); });
  return std::move(bind_predicate(relation, table, test, sources).arguments.at(0).arguments.at(0));
}

void check_constraints(Relation relation, const Batch& rows) {
  const bool has_constraints = RelationGetDescr(relation)->constr != nullptr;
  const bool is_partitioned = relation->rd_rel->relkind == RELKIND_PARTITIONED_TABLE;
  if (!has_constraints && !is_partitioned && !relation->rd_rel->relispartition) return;
  const std::vector<ColumnSchema> columns = describe_columns(RelationGetDescr(relation));
  std::vector<DatumConverter> converters;
  for (const ColumnSchema& column : columns) converters.emplace_back(column.type);
  call_postgres([&] {
    EState* executor = CreateExecutorState();
    MemoryContext caller_context = MemoryContextSwitchTo(executor->es_query_cxt);
    ResultRelInfo* target = makeNode(ResultRelInfo);
    InitResultRelInfo(target, relation, 0, nullptr, 0);
    TupleTableSlot* slot = MakeSingleTupleTableSlot(RelationGetDescr(relation), &TTSOpsVirtual);
    ModifyTableState* insert = makeNode(ModifyTableState);
    insert->ps.state = executor;
    insert->operation = CMD_INSERT;
    insert->resultRelInfo = insert->rootResultRelInfo = target;
    PartitionTupleRouting* routing =
        is_partitioned ? ExecSetupPartitionTupleRouting(executor, relation) : nullptr;
    MemoryContextSwitchTo(GetPerTupleMemoryContext(executor));
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      ResetPerTupleExprContext(executor);
      ExecStoreAllNullTuple(slot);
      slot->tts_tableOid = RelationGetRelid(relation);
      for (size_t index = 0; index < columns.size(); ++index) {
        const int slot_index = columns[index].column_number - 1;
        slot->tts_values[slot_index] =
            converters[index].to_datum(rows.columns[index], row, slot->tts_isnull[slot_index]);
      }
      if (is_partitioned) ExecFindPartition(insert, target, routing, slot, executor);
      if (has_constraints) ExecConstraints(target, slot, executor);
      if (relation->rd_rel->relispartition) ExecPartitionCheck(target, slot, executor, true);
    }
    if (is_partitioned) ExecCleanupTupleRouting(insert, routing);
    MemoryContextSwitchTo(caller_context);
    ExecDropSingleTupleTableSlot(slot);
    FreeExecutorState(executor);
  });
}

}  // namespace mpp
