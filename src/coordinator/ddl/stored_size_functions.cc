#include "coordinator/ddl/stored_size_functions.h"

#include "coordinator/access/size_functions.h"
#include "postgres/inheritors.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/indexing.h"
#include "catalog/namespace.h"
#include "catalog/pg_attrdef.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_proc_d.h"
#include "miscadmin.h"
#include "nodes/nodeFuncs.h"
#include "storage/lmgr.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
}

// This file is C-style code: no frame holds an object with a destructor.
namespace mpp {
namespace {

struct ExpressionCatalog {
  Oid catalog_oid;
  // Its first column is `table_column`.
  Oid index_oid;
  AttrNumber oid_column;
  AttrNumber table_column;
  AttrNumber expression_column;
};

constexpr ExpressionCatalog kCatalogs[] = {
    {ConstraintRelationId, ConstraintRelidTypidNameIndexId, Anum_pg_constraint_oid,
     Anum_pg_constraint_conrelid, Anum_pg_constraint_conbin},
    {AttrDefaultRelationId, AttrDefaultIndexId, Anum_pg_attrdef_oid, Anum_pg_attrdef_adrelid,
     Anum_pg_attrdef_adbin}};

// Returns null if the expression would not change.
Node* redirect_stored_expression(const char* text) {
  auto* expression = static_cast<Node*>(stringToNode(text));
  const void* original = copyObjectImpl(expression);
  redirect_size_functions(expression);
  return equal(expression, original) ? nullptr : expression;
}

bool record_function_dependencies(Node* node, void* object) {
  if (node == nullptr) return false;
  if (IsA(node, FuncExpr)) {
    const ObjectAddress function{ProcedureRelationId, castNode(FuncExpr, node)->funcid, 0};
    recordDependencyOn(static_cast<ObjectAddress*>(object), &function, DEPENDENCY_NORMAL);
  }
  return expression_tree_walker(node, record_function_dependencies, object);
}

void store_expression(const ExpressionCatalog& columns, Relation catalog, HeapTuple tuple,
                      Node* expression) {
  const int column = columns.expression_column;
  const Datum text = CStringGetTextDatum(nodeToString(expression));
  bool is_null = false;
  CatalogTupleUpdate(
      catalog, &tuple->t_self,
      heap_modify_tuple_by_cols(tuple, catalog->rd_att, 1, &column, &text, &is_null));
  const Oid object_oid = heap_getattr(tuple, columns.oid_column, catalog->rd_att, &is_null);
  const Oid table_oid = heap_getattr(tuple, columns.table_column, catalog->rd_att, &is_null);
  ObjectAddress object{columns.catalog_oid, object_oid, 0};
  record_function_dependencies(expression, &object);
  CacheInvalidateRelcacheByRelid(table_oid);
}

// Returns whether the table has an outdated expression.
bool scan_expressions(Oid table_oid, bool should_update) {
  bool is_outdated = false;
  for (const ExpressionCatalog& columns : kCatalogs) {
    const LOCKMODE lock_mode = should_update ? RowExclusiveLock : AccessShareLock;
    Relation catalog = table_open(columns.catalog_oid, lock_mode);
    ScanKeyData key;
    ScanKeyInit(&key, columns.table_column, BTEqualStrategyNumber, F_OIDEQ, table_oid);
    SysScanDesc scan = systable_beginscan(catalog, columns.index_oid, true, nullptr, 1, &key);
    while (HeapTuple tuple = systable_getnext(scan)) {
      bool is_null = false;
      const Datum value = heap_getattr(tuple, columns.expression_column, catalog->rd_att, &is_null);
      Node* expression = is_null ? nullptr : redirect_stored_expression(TextDatumGetCString(value));
      if (expression == nullptr) continue;
      is_outdated = true;
      if (should_update) store_expression(columns, catalog, tuple, expression);
    }
    systable_endscan(scan);
    table_close(catalog, lock_mode);
  }
  return is_outdated;
}

// PostgreSQL's statement fails for another role's table.
void update_table(Oid table_oid) {
  if (!scan_expressions(table_oid, false) || !can_store_size_functions() ||
      !object_ownercheck(RelationRelationId, table_oid, GetUserId())) {
    return;
  }
  LockRelationOid(table_oid, ShareUpdateExclusiveLock);
  scan_expressions(table_oid, true);
  CommandCounterIncrement();
}

void update_named_table(const RangeVar* name) {
  if (const Oid table_oid = RangeVarGetRelid(name, NoLock, true)) update_table(table_oid);
}

// Returns whether PostgreSQL merges a CHECK of the command, or of a column that it changes, with
// those that the table has inherited or that its descendants have.
bool may_merge_check(const AlterTableCmd& command) {
  if (command.subtype == AT_AddConstraint && IsA(command.def, Constraint))
    return castNode(Constraint, command.def)->contype == CONSTR_CHECK;
  return command.subtype == AT_AddColumn || command.subtype == AT_AlterColumnType;
}

void update_altered_tables(AlterTableStmt* statement) {
  bool includes_descendants = false;
  foreach_node(AlterTableCmd, command, statement->cmds) {
    includes_descendants |= may_merge_check(*command);
    if (command->subtype == AT_AddConstraint && IsA(command->def, Constraint)) {
      // LIKE copies a stored expression.
      char*& text = castNode(Constraint, command->def)->cooked_expr;
      Node* expression = text != nullptr ? redirect_stored_expression(text) : nullptr;
      if (expression != nullptr && can_store_size_functions()) text = nodeToString(expression);
    } else if (command->subtype == AT_AttachPartition || command->subtype == AT_AddInherit) {
      update_named_table(statement->relation);
      update_named_table(command->subtype == AT_AddInherit
                             ? castNode(RangeVar, command->def)
                             : castNode(PartitionCmd, command->def)->name);
    }
  }
  if (!includes_descendants) return;
  const Oid table_oid = RangeVarGetRelid(statement->relation, NoLock, true);
  if (table_oid == InvalidOid) return;
  foreach_oid(member_oid, list_inheritors(table_oid)) update_table(member_oid);
}

}  // namespace

void update_compared_size_functions(Node* statement) {
  if (XactReadOnly) return;
  if (IsA(statement, AlterTableStmt)) update_altered_tables(castNode(AlterTableStmt, statement));
  // A CreateForeignTableStmt begins with a CreateStmt.
  if (IsA(statement, CreateStmt) || IsA(statement, CreateForeignTableStmt)) {
    foreach_node(RangeVar, parent, reinterpret_cast<CreateStmt*>(statement)->inhRelations) {
      update_named_table(parent);
    }
  }
}

}  // namespace mpp
