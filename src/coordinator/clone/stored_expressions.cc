#include "coordinator/clone/stored_expressions.h"

#include "coordinator/analysis/function_properties.h"
#include "coordinator/analysis/user_code_check.h"
#include "coordinator/ddl/statement_attempt.h"
#include "postgres/postgres_objects.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/heap.h"
#include "catalog/pg_attrdef.h"
#include "executor/executor.h"
#include "rewrite/rewriteHandler.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/ruleutils.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// Also throws if `expression` calls a function that has been dropped.
FunctionProperties analyze_stored_expression(Node* expression) {
  FunctionProperties properties;
  visit_descendants(expression, [&](Node* node, Index) {
    // The analysis of a domain simplifies its constraints, which can call their functions.
    properties.add_properties(IsA(node, CoerceToDomain)
                                  ? FunctionProperties{.is_user_defined = true}
                                  : analyze_node(node));
  });
  return properties;
}

bool is_builtin_and_immutable(Node* expression) {
  const FunctionProperties properties = analyze_stored_expression(expression);
  return !properties.is_user_defined && !properties.is_mutable();
}

// C-style code. Sends all rows through the coordinator.
void validate_rows(Relation table, Snapshot snapshot, Node* expression) {
  EState* executor = CreateExecutorState();
  ExprState* check = ExecPrepareExpr(
      as<Expr>(expand_generated_columns_in_expr(copy_node(expression), table, 1)), executor);
  ExprContext* context = GetPerTupleExprContext(executor);
  context->ecxt_scantuple = table_slot_create(table, nullptr);
  TableScanDesc scan = table_beginscan(table, snapshot, 0, nullptr);
  while (table_scan_getnextslot(scan, ForwardScanDirection, context->ecxt_scantuple)) {
    CHECK_FOR_INTERRUPTS();
    if (!ExecCheck(check, context))
      ereport(ERROR, errcode(ERRCODE_CHECK_VIOLATION), errmsg("It is violated by some row."));
    ResetExprContext(context);
  }
  table_endscan(scan);
  ExecDropSingleTupleTableSlot(context->ecxt_scantuple);
  FreeExecutorState(executor);
}

// Returns false, with a warning, if neither the current user nor the owner can safely evaluate the
// constraint.
bool try_validate_as_owner(Relation table, const ConstraintDefinition& constraint, Node* expression,
                           Oid owner_oid) {
  const bool is_owner = call_postgres([&] { return member_can_set_role(GetUserId(), owner_oid); });
  if (!is_owner && is_user_code(analyze_stored_expression(expression))) {
    call_postgres([&] {
      ereport(WARNING,
              errmsg("constraint \"%s\" of the clone is NOT VALID", constraint.name.c_str()),
              errdetail("It may be newer than the snapshot, and can run code of another role."),
              errhint("If you trust that code, run ALTER TABLE ... VALIDATE CONSTRAINT."));
    });
    return false;
  }
  const LatestSnapshot latest;
  const RestrictedRoleScope scope(owner_oid, is_owner ? UserCode::kAllowed : UserCode::kRefused);
  call_postgres([&] { validate_rows(table, latest.get(), expression); });
  return true;
}

// C-style code. Neither simplifies nor validates `expression`.
void store_check(Relation table, const ConstraintDefinition& definition, Node* expression,
                 bool is_validated) {
  Constraint* constraint = makeNode(Constraint);
  constraint->contype = CONSTR_CHECK;
  constraint->conname = pstrdup(definition.name.c_str());
  constraint->cooked_expr = nodeToString(expression);
  constraint->is_enforced = definition.is_enforced;
  constraint->is_no_inherit = !definition.is_inherited_by_children;
  constraint->initially_valid = is_validated;
  constraint->skip_validation = true;
  AddRelationNewConstraints(table, NIL, lappend(NIL, constraint), /*allow_merge=*/false,
                            /*is_local=*/true, /*is_internal=*/false, nullptr);
  CommandCounterIncrement();
}

}  // namespace

bool has_lost_collation(const ColumnDefinition& column) {
  return column.collation_oid != InvalidOid &&
         !call_postgres([&] { return SearchSysCacheExists1(COLLOID, column.collation_oid); });
}

Node* restore_expression(const std::string& text, Oid table_oid, const TableDefinition& source) {
  Node* expression = call_postgres([&] { return as_node(stringToNode(text.c_str())); });
  const bool is_builtin = is_builtin_and_immutable(expression);
  const OpenRelation table(table_oid, NoLock);
  visit_descendants(expression, [&](Node* node, Index) {
    auto* variable = as<Var>(node);
    if (!IsA(node, Var) || variable->varattno < 0) return;
    if (variable->varattno == InvalidAttrNumber) {
      if (!is_builtin)
        throw Error(sqlstate::kFeatureNotSupported, "It depends on the row type of the source.");
      variable->vartype = table->rd_rel->reltype;
      return;
    }
    const ColumnDefinition& column = source.columns.at(variable->varattno - 1);
    if (has_lost_collation(column) ||
        TupleDescAttr(table->rd_att, variable->varattno - 1)->attisdropped) {
      throw_error(sqlstate::kFeatureNotSupported, R"(It depends on the incomplete column "{}".)",
                  column.name);
    }
  });
  // This looks up each type, operator and collation.
  call_postgres([&] {
    deparse_expression(expression, deparse_context_for(RelationGetRelationName(table), table_oid),
                       false, /*showimplicit=*/true);
  });
  return expression;
}

void store_column_expression(Oid table_oid, AttrNumber column_number, Node* expression) {
  const OpenRelation table(table_oid, AccessExclusiveLock);
  call_postgres([&] {
    // A generation expression is an internal part of its column, which prevents its removal.
    if (const Oid default_oid = GetAttrDefaultOid(table_oid, column_number)) {
      deleteDependencyRecordsFor(AttrDefaultRelationId, default_oid, false);
      CommandCounterIncrement();
      RemoveAttrDefault(table_oid, column_number, DROP_RESTRICT, true, true);
      CommandCounterIncrement();
    }
    StoreAttrDefault(table.get(), column_number, expression, false);
    CommandCounterIncrement();
  });
}

bool is_trusted_expression(Node* expression, Oid owner_oid) {
  return is_builtin_and_immutable(expression) ||
         call_postgres([&] { return member_can_set_role(owner_oid, GetUserId()); });
}

void add_check(Oid table_oid, const ConstraintDefinition& constraint, Node* expression,
               bool needs_validation, Oid owner_oid) {
  const bool is_validated_last = needs_validation && is_trusted_expression(expression, owner_oid);
  {
    const OpenRelation table(table_oid, AccessExclusiveLock);
    const bool is_validated = constraint.is_validated && !is_validated_last &&
                              (!needs_validation || try_validate_as_owner(table.get(), constraint,
                                                                          expression, owner_oid));
    call_postgres([&] { store_check(table.get(), constraint, expression, is_validated); });
  }
  if (!is_validated_last) return;
  call_postgres([&] {
    alter_table(table_oid,
                psprintf("VALIDATE CONSTRAINT %s", quote_identifier(constraint.name.c_str())));
  });
}

}  // namespace mpp
