#include "coordinator/derived/view_ddl/view_statements.h"

#include "coordinator/derived/view_ddl/plain_view_replacement.h"
#include "coordinator/derived/view_ddl/view_creation.h"
#include "coordinator/derived/view_ddl/view_label.h"
#include "coordinator/derived_catalog/derived_catalog.h"
#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/view_definition/view_analysis.h"
#include "postgres/dump_settings.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "catalog/namespace.h"
#include "commands/tablecmds.h"
#include "utils/lsyscache.h"
}

// Unless a function is marked, this file is C-style code: no frame holds an object with a
// destructor.
namespace mpp {
namespace {

bool is_incremental_view(const RangeVar* name) {
  const Oid oid = name != nullptr ? RangeVarGetRelid(name, NoLock, true) : InvalidOid;
  return get_rel_relkind(oid) == RELKIND_MATVIEW && call_cpp([&] { return is_derived_table(oid); });
}

void refuse_incremental_view(const RangeVar* name, const char* action) {
  if (!is_incremental_view(name)) return;
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("cannot %s incremental view \"%s\"", action, name->relname),
          errhint("Create the view again, with mpp.distributed_by and mpp.order_by."));
}

void check_alteration(const AlterTableStmt& statement) {
  foreach_node(AlterTableCmd, command, statement.cmds) {
    if (command->subtype == AT_SetAccessMethod)
      refuse_incremental_view(statement.relation, "change the access method of");
    if (command->subtype != AT_SetRelOptions && command->subtype != AT_ResetRelOptions) continue;
    foreach_node(DefElem, option, castNode(List, command->def)) {
      if (option->defnamespace != nullptr && strcmp(option->defnamespace, kLabelProvider) == 0)
        refuse_incremental_view(statement.relation, "change the mpp options of");
    }
  }
}

// C++ code. An earlier release may have accepted a query that this one refuses. The view then has
// only its label, and reads its sources.
void register_existing_view(Relation view, const char* label) {
  const PlacementOptions options = parse_view_label(view, label);
  try {
    register_incremental_view(view->rd_id, options);
  } catch (const UnsupportedQuery& error) {
    write_view_label(view, options);
    call_postgres([&] {
      ereport(WARNING, errmsg("\"%s\" stores no rows, because %s", RelationGetRelationName(view),
                              error.what()));
    });
  }
}

void refresh_view(const RefreshMatViewStmt& statement) {
  PreventCommandIfReadOnly("REFRESH MATERIALIZED VIEW");
  if (statement.concurrent && statement.skipData) {
    ereport(ERROR, errcode(ERRCODE_SYNTAX_ERROR),
            errmsg("CONCURRENTLY and WITH NO DATA options cannot be used together"));
  }
  const Oid view_oid = RangeVarGetRelidExtended(statement.relation, NoLock, 0,
                                                RangeVarCallbackMaintainsTable, nullptr);
  call_cpp([&] {
    if (!has_state_row(view_oid)) {
      const OpenRelation view(view_oid, ShareUpdateExclusiveLock);
      const char* label = find_view_label(view_oid);
      if (label != nullptr && !has_state_row(view_oid)) register_existing_view(view.get(), label);
    }
    refresh_incremental_view(view_oid, !statement.skipData);
  });
}

// Returns false if PostgreSQL must run the statement.
bool apply_view_label(const SecLabelStmt& statement) {
  if ((statement.objtype != OBJECT_MATVIEW && statement.objtype != OBJECT_COLUMN) ||
      (statement.provider != nullptr && strcmp(statement.provider, kLabelProvider) != 0)) {
    return false;
  }
  const List* names = castNode(List, statement.object);
  if (statement.objtype == OBJECT_COLUMN) names = list_copy_head(names, list_length(names) - 1);
  if (names == NIL) return false;
  const RangeVar* name = makeRangeVarFromNameList(names);
  refuse_incremental_view(name, "change the mpp labels of");
  if (statement.objtype == OBJECT_COLUMN || statement.label == nullptr ||
      !std::string_view(statement.label).starts_with(kIncrementalLabel)) {
    return false;
  }
  PreventCommandIfReadOnly("SECURITY LABEL");
  const Oid view_oid =
      RangeVarGetRelidExtended(name, AccessExclusiveLock, 0, RangeVarCallbackOwnsRelation, nullptr);
  if (get_rel_relkind(view_oid) != RELKIND_MATVIEW) return false;
  call_cpp([&] {
    const OpenRelation view(view_oid);
    if (RelationIsPopulated(view.get())) {
      throw_error(sqlstate::kFeatureNotSupported,
                  "materialized view \"{}\" cannot become incremental while it is populated",
                  name->relname);
    }
    // The stored query checks the view's owner, whose grants a restore has yet to run. Each read
    // checks them again.
    const Query* query = get_view_query(view_oid);
    call_postgres([&] { check_source_privileges(query); });
    if (has_dump_settings()) return register_existing_view(view.get(), statement.label);
    register_incremental_view(view_oid, parse_view_label(view.get(), statement.label));
  });
  return true;
}

void replace_relation_by_query(CopyStmt& statement) {
  SelectStmt* select = makeNode(SelectStmt);
  select->fromClause = lappend(NIL, std::exchange(statement.relation, nullptr));
  List* fields = std::exchange(statement.attlist, NIL);
  if (fields == NIL) fields = lappend(NIL, makeNode(A_Star));
  foreach_ptr(Node, field, fields) {
    ColumnRef* column = makeNode(ColumnRef);
    column->fields = lappend(NIL, field);
    column->location = -1;
    ResTarget* target = makeNode(ResTarget);
    target->val = as_node(column);
    target->location = -1;
    select->targetList = lappend(select->targetList, target);
  }
  statement.query = as_node(select);
}

}  // namespace

void run_view_statement(UtilityCall call, UtilityStage next_stage) {
  Node* statement = call.plan->utilityStmt;
  if (IsA(statement, RefreshMatViewStmt) &&
      is_incremental_view(as<RefreshMatViewStmt>(statement)->relation))
    return refresh_view(*as<RefreshMatViewStmt>(statement));
  if (IsA(statement, SecLabelStmt) && apply_view_label(*as<SecLabelStmt>(statement))) return;
  if (may_replace_plain_view(statement)) return replace_plain_view(call, next_stage);
  if (IsA(statement, AlterTableStmt)) check_alteration(*as<AlterTableStmt>(statement));
  if (IsA(statement, IndexStmt) && !as<IndexStmt>(statement)->transformed)
    refuse_incremental_view(as<IndexStmt>(statement)->relation, "create an index on");
  if (IsA(statement, CopyStmt) && !as<CopyStmt>(statement)->is_from &&
      is_incremental_view(as<CopyStmt>(statement)->relation)) {
    call.plan = copy_node(call.plan);
    replace_relation_by_query(*as<CopyStmt>(call.plan->utilityStmt));
  }
  next_stage(call);
}

}  // namespace mpp
