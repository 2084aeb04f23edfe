#include "coordinator/derived/view_ddl/plain_view_replacement.h"

#include "coordinator/analysis/subquery_inlining.h"
#include "coordinator/derived_catalog/derived_lookup.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/objectaddress.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_rewrite.h"
#include "rewrite/rewriteSupport.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
}

// This file is C-style code: no frame holds an object with a destructor.
namespace mpp {
namespace {

// Returns InvalidOid if the rule has been dropped.
Oid find_rule_relation(Oid rule_oid) {
  Relation rules = table_open(RewriteRelationId, AccessShareLock);
  HeapTuple rule = get_catalog_object_by_oid(rules, Anum_pg_rewrite_oid, rule_oid);
  table_close(rules, AccessShareLock);
  return rule != nullptr ? as<FormData_pg_rewrite>(GETSTRUCT(rule))->ev_class : InvalidOid;
}

// Appends the relations whose rules name `view_oid`, unless `reader_oids` has them.
List* append_readers(List* reader_oids, Oid view_oid) {
  std::array<ScanKeyData, 2> keys{};
  ScanKeyInit(keys.data(), Anum_pg_depend_refclassid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(RelationRelationId));
  ScanKeyInit(&keys[1], Anum_pg_depend_refobjid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(view_oid));
  Relation dependencies = table_open(DependRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(dependencies, DependReferenceIndexId, true, nullptr,
                                        keys.size(), keys.data());
  while (HeapTuple row = systable_getnext(scan)) {
    const auto* dependency = as<FormData_pg_depend>(GETSTRUCT(row));
    if (dependency->classid == RewriteRelationId)
      reader_oids = list_append_unique_oid(reader_oids, find_rule_relation(dependency->objid));
  }
  systable_endscan(scan);
  table_close(dependencies, AccessShareLock);
  return reader_oids;
}

// Returns an incremental view that reads `view_oid`, also through other plain views, or InvalidOid.
Oid find_incremental_reader(Oid view_oid) {
  List* oids = lappend_oid(NIL, view_oid);
  for (int index = 0; index < list_length(oids); ++index) {
    const Oid oid = list_nth_oid(oids, index);
    const char kind = get_rel_relkind(oid);
    if (kind == RELKIND_MATVIEW && call_cpp([&] { return is_derived_table(oid); })) return oid;
    if (kind == RELKIND_VIEW) oids = append_readers(oids, oid);
  }
  return InvalidOid;
}

Oid find_replaced_relation(Node* statement) {
  if (IsA(statement, RuleStmt))
    return RangeVarGetRelid(as<RuleStmt>(statement)->relation, NoLock, true);
  const RangeVar* name = as<ViewStmt>(statement)->view;
  return get_relname_relid(name->relname, RangeVarGetCreationNamespace(name));
}

// Returns the query that the locked view had before the transaction's command `command_id`.
Node* read_earlier_query(Oid view_oid, CommandId command_id) {
  PushCopiedSnapshot(GetLatestSnapshot());
  GetActiveSnapshot()->curcid = command_id;
  std::array<ScanKeyData, 2> keys{};
  ScanKeyInit(keys.data(), Anum_pg_rewrite_ev_class, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(view_oid));
  ScanKeyInit(&keys[1], Anum_pg_rewrite_rulename, BTEqualStrategyNumber, F_NAMEEQ,
              CStringGetDatum(ViewSelectRuleName));
  Relation rules = table_open(RewriteRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(rules, RewriteRelRulenameIndexId, true, GetActiveSnapshot(),
                                        keys.size(), keys.data());
  Node* query = nullptr;
  if (HeapTuple rule = systable_getnext(scan)) {
    bool is_null = false;
    const Datum actions = heap_getattr(rule, Anum_pg_rewrite_ev_action, rules->rd_att, &is_null);
    query = as_node(linitial(as<List>(stringToNode(TextDatumGetCString(actions)))));
  }
  systable_endscan(scan);
  table_close(rules, AccessShareLock);
  PopActiveSnapshot();
  return query;
}

}  // namespace

bool may_replace_plain_view(Node* statement) {
  if (IsA(statement, ViewStmt)) return as<ViewStmt>(statement)->replace;
  return IsA(statement, RuleStmt) && as<RuleStmt>(statement)->replace &&
         as<RuleStmt>(statement)->event == CMD_SELECT;
}

void replace_plain_view(UtilityCall call, UtilityStage next_stage) {
  const CommandId command_id = GetCurrentCommandId(/*used=*/false);
  // Only the statement's lock excludes a concurrent replacement, or the creation of a reader.
  next_stage(call);
  CommandCounterIncrement();
  const Oid view_oid = find_replaced_relation(call.plan->utilityStmt);
  if (get_rel_relkind(view_oid) != RELKIND_VIEW) return;
  const Oid reader_oid = find_incremental_reader(view_oid);
  if (reader_oid == InvalidOid ||
      equal(read_earlier_query(view_oid, command_id), read_view_rule(view_oid)))
    return;
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("cannot change the query of view \"%s\", because incremental view \"%s\" reads it",
                 get_rel_name(view_oid), get_rel_name(reader_oid)),
          errhint("Drop the incremental view, and create it again afterwards."));
}

}  // namespace mpp
