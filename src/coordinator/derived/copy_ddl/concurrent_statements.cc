#include "coordinator/derived/copy_ddl/concurrent_statements.h"

#include "coordinator/derived_catalog/copy_definition.h"
#include "coordinator/derived_catalog/derived_catalog.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/reloptions.h"
#include "access/xact.h"
#include "catalog/index.h"
#include "catalog/namespace.h"
#include "catalog/pg_namespace_d.h"
#include "commands/defrem.h"
#include "commands/event_trigger.h"
#include "commands/tablecmds.h"
#include "nodes/makefuncs.h"
#include "parser/parse_relation.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

const FormData_pg_attribute& find_column(Relation table, const char* name) {
  const int number = attnameAttNum(table, name, false);
  if (number == InvalidAttrNumber) {
    ereport(ERROR, errcode(ERRCODE_UNDEFINED_COLUMN), errmsg("column \"%s\" does not exist", name));
  }
  const FormData_pg_attribute& column = *TupleDescAttr(table->rd_att, number - 1);
  if (column.attgenerated == ATTRIBUTE_GENERATED_VIRTUAL) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("a copy cannot contain the virtual column \"%s\"", name));
  }
  return column;
}

// Returns InvalidOid if IF NOT EXISTS applies.
Oid create_catalog_entry(Relation table, const IndexStmt& statement) {
  const List* elements = list_concat_copy(statement.indexParams, statement.indexIncludingParams);
  if (list_length(elements) > INDEX_MAX_KEYS) {
    ereport(ERROR, errcode(ERRCODE_TOO_MANY_COLUMNS),
            errmsg("cannot use more than %d columns in an index", INDEX_MAX_KEYS));
  }
  const Oid method_oid = get_index_am_oid(kCopyAccessMethodName, false);
  IndexInfo* index =
      makeIndexInfo(list_length(elements), list_length(statement.indexParams), method_oid, NIL, NIL,
                    false, false, /*isready=*/true, false, false, false);
  Oid collation_oids[INDEX_MAX_KEYS] = {};
  Oid class_oids[INDEX_MAX_KEYS] = {};
  const int16 column_options[INDEX_MAX_KEYS] = {};
  List* column_names = NIL;
  StringInfo joined_names = makeStringInfo();
  foreach_node(IndexElem, element, elements) {
    const FormData_pg_attribute& column = find_column(table, element->name);
    const int position = foreach_current_index(element);
    index->ii_IndexAttrNumbers[position] = column.attnum;
    collation_oids[position] = column.attcollation;
    class_oids[position] = GetDefaultOpClass(column.atttypid, method_oid);
    column_names = lappend(column_names, element->name);
    appendStringInfo(joined_names, "%s%s", position == 0 ? "" : "_", element->name);
  }
  const Datum options = transformRelOptions(0, statement.options, nullptr, nullptr, false, false);
  const char* name = statement.idxname != nullptr
                         ? statement.idxname
                         : ChooseRelationName(RelationGetRelationName(table), joined_names->data,
                                              "idx", RelationGetNamespace(table), false);
  bits16 flags = statement.if_not_exists ? INDEX_CREATE_IF_NOT_EXISTS : 0;
  if (table->rd_rel->relkind == RELKIND_PARTITIONED_TABLE)
    flags |= INDEX_CREATE_PARTITIONED | INDEX_CREATE_SKIP_BUILD;
  return index_create(table, name, InvalidOid, InvalidOid, InvalidOid, InvalidRelFileNumber, index,
                      column_names, method_oid, InvalidOid, collation_oids, class_oids, nullptr,
                      column_options, nullptr, options, flags, 0, false, false, nullptr);
}

void define_index(IndexStmt* statement) {
  const Oid table_oid = RangeVarGetRelidExtended(statement->relation, ShareUpdateExclusiveLock, 0,
                                                 RangeVarCallbackOwnsRelation, nullptr);
  const Oid schema_oid = get_rel_namespace(table_oid);
  aclcheck_error(object_aclcheck(NamespaceRelationId, schema_oid, GetUserId(), ACL_CREATE),
                 OBJECT_SCHEMA, get_namespace_name(schema_oid));
  call_cpp([&] { check_copy_source(table_oid); });
  Relation table = table_open(table_oid, NoLock);
  const Oid index_oid = create_catalog_entry(table, *statement);
  table_close(table, NoLock);
  if (index_oid == InvalidOid) return;
  EventTriggerCollectSimpleCommand({RelationRelationId, index_oid, 0}, InvalidObjectAddress,
                                   reinterpret_cast<Node*>(statement));
}

}  // namespace

void create_index_concurrently(const UtilityCall& call) {
  Node* statement = call.plan->utilityStmt;
  PreventCommandIfReadOnly("CREATE INDEX");
  PreventInTransactionBlock(call.context == PROCESS_UTILITY_TOPLEVEL, "CREATE INDEX CONCURRENTLY");
  const bool has_trigger_state = EventTriggerBeginCompleteQuery();
  PG_TRY();
  {
    EventTriggerDDLCommandStart(statement);
    define_index(castNode(IndexStmt, statement));
    EventTriggerDDLCommandEnd(statement);
  }
  PG_FINALLY();
  {
    if (has_trigger_state) EventTriggerEndCompleteQuery();
  }
  PG_END_TRY();
}

void prepare_concurrent_drop(const UtilityCall& call) {
  const auto* statement = castNode(DropStmt, call.plan->utilityStmt);
  // PostgreSQL refuses these forms, and a partitioned index.
  if (list_length(statement->objects) != 1 || statement->behavior == DROP_CASCADE) return;
  const RangeVar* name = makeRangeVarFromNameList(linitial_node(List, statement->objects));
  const Oid index_oid = RangeVarGetRelid(name, NoLock, true);
  if (XactReadOnly || get_rel_relkind(index_oid) != RELKIND_INDEX ||
      !call_cpp([&] { return is_derived_table(index_oid); }))
    return;
  PreventInTransactionBlock(call.context == PROCESS_UTILITY_TOPLEVEL, "DROP INDEX CONCURRENTLY");
  if (!object_ownercheck(NamespaceRelationId, get_rel_namespace(index_oid), GetUserId()))
    RangeVarCallbackOwnsRelation(name, index_oid, InvalidOid, nullptr);
  call_cpp([&] {
    if (!lock_derived_table(index_oid)) return;
    release_derived_table(index_oid);
    drop_storage_tables(index_oid);
  });
  MemoryContext statement_context = CurrentMemoryContext;
  PopActiveSnapshot();
  CommitTransactionCommand();
  StartTransactionCommand();
  PushActiveSnapshot(GetTransactionSnapshot());
  MemoryContextSwitchTo(statement_context);
}

}  // namespace mpp
