// mpp.clone_table().

#include "coordinator/catalog/logical_decoding.h"
#include "coordinator/catalog/storage_file.h"
#include "coordinator/clone/table_creation.h"
#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/derived/catalog/derived_lookup.h"
#include "coordinator/derived/catalog/storage_table.h"
#include "coordinator/history/automatic_snapshots.h"
#include "coordinator/history/retired_storages.h"
#include "coordinator/write/shard_routing.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"
#include "postgres/settings.h"

extern "C" {
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_inherits.h"
#include "pgstat.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/rls.h"
#include "utils/syscache.h"
#include "utils/varlena.h"
}

namespace mpp {
namespace {

struct CloneSource {
  StorageId storage_id = 0;
  TableDefinition definition;
};

// C-style code. Returns why the relation cannot be cloned, or nullptr.
const char* find_unsupported_property(Relation table) {
  if (table->rd_rel->relkind == RELKIND_PARTITIONED_TABLE)
    return "It is partitioned. Clone each partition instead.";
  if (!is_distributed_table(table)) return "It is not a distributed table.";
  if (find_inheritance_children(table->rd_id, NoLock) != NIL) return "It has child tables.";
  if (RELATION_IS_OTHER_TEMP(table)) return "It is a temporary table of another session.";
  if (!RelationIsPopulated(table)) return "It has not been populated.";
  if (is_storage_table(table->rd_id) || call_cpp([&] { return is_derived_table(table->rd_id); }))
    return "It is an incremental view, or the storage of a derived table.";
  return nullptr;
}

CloneSource describe_current_table(Relation table) {
  call_postgres([&] {
    const char* name = RelationGetRelationName(table);
    if (pg_class_aclcheck(table->rd_id, GetUserId(), ACL_SELECT) != ACLCHECK_OK)
      aclcheck_error(ACLCHECK_NO_PRIV, get_relkind_objtype(table->rd_rel->relkind), name);
    if (check_enable_rls(table->rd_id, InvalidOid, true) == RLS_ENABLED) {
      ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
              errmsg("cannot clone table \"%s\", because its row security policies apply", name));
    }
    if (const char* detail = find_unsupported_property(table)) {
      ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("cannot clone \"%s\"", name),
              errdetail("%s", detail));
    }
  });
  return {describe_table(table)->schema.storage_id,
          read_table_definition(table->rd_id, LatestSnapshot().get()).value()};
}

// A retired storage can have columns that were dropped since, and has lost its privileges.
CloneSource describe_retired_table(RetiredStorage storage) {
  const bool is_owner = call_postgres([&] {
    return SearchSysCacheExists1(RELOID, storage.table_oid)
               ? object_ownercheck(RelationRelationId, storage.table_oid, GetUserId())
               : has_privs_of_role(GetUserId(), storage.definition.owner_oid);
  });
  if (!is_owner) {
    throw_error(
        sqlstate::kInsufficientPrivilege,
        R"(must be owner of table "{}" to restore its dropped, truncated or rewritten rows)",
        storage.definition.table_name);
  }
  return {storage.storage_id, std::move(storage.definition)};
}

std::optional<RetiredStorage> find_dropped_table(const RangeVar& name,
                                                 const DistributedSnapshot& past) {
  if (name.schemaname != nullptr) return find_retired_storage(name.schemaname, name.relname, past);
  foreach_oid(schema_oid, call_postgres([] { return fetch_search_path(false); })) {
    const char* schema_name = call_postgres([&] { return get_namespace_name(schema_oid); });
    if (schema_name == nullptr) continue;
    if (auto storage = find_retired_storage(schema_name, name.relname, past)) return storage;
  }
  return std::nullopt;
}

// A table that existed in the snapshot precedes a dropped one of the same name.
CloneSource find_past_source(const RangeVar* name, const PastSnapshot& past) {
  const DistributedSnapshot& snapshot = past.state.snapshot;
  const Oid table_oid =
      call_postgres([&] { return RangeVarGetRelid(name, AccessShareLock, true); });
  std::optional<RetiredStorage> storage;
  if (table_oid != InvalidOid) {
    const OpenRelation table(table_oid, NoLock);
    if (is_distributed_table(table.get()) && !RELATION_IS_OTHER_TEMP(table.get()) &&
        snapshot.is_finished(get_creator_gxid(read_storage_id(table.get()))))
      return describe_current_table(table.get());
    storage = find_retired_storage(table_oid, snapshot);
  }
  if (!storage) storage = find_dropped_table(*name, snapshot);
  if (storage) return describe_retired_table(std::move(*storage));
  // This reports a table of an unsupported kind.
  if (table_oid != InvalidOid) describe_current_table(OpenRelation(table_oid, NoLock).get());
  throw_unavailable_rows(
      name->relname, past.name,
      table_oid != InvalidOid
          ? "The table was created after the snapshot, or its history was not retained."
          : "No table has this name, and no dropped table with retained rows had it. The "
            "partitions of a partitioned table have their own names.");
}

void clone_rows(Relation target, CloneStorage prototype) {
  const std::shared_ptr<const TableDescriptor> table = describe_table(target);
  prototype.target_id = table->schema.storage_id;
  prototype.distribution_columns = table->distribution_columns;
  note_table_change(target->rd_id);
  get_transaction_writes().written_table_oids.insert(target->rd_id);
  std::map<NodeIndex, CloneStorage> requests;
  for (const ShardId shard_id : list_table_shards(table->placement == Placement::kReplicated)) {
    const ShardRoute leader = register_written_shard(shard_id);
    requests.try_emplace(leader.node_index, prototype)
        .first->second.replicas.push_back(leader.replica);
  }
  const CommandId command_id = call_postgres([] { return GetCurrentCommandId(true); });
  for (auto& [node_index, request] : requests) {
    request.transaction = make_write_context(command_id, GetCurrentSubTransactionId());
  }
  for (const auto& [node_index, reply] : request_from_nodes<CloneStorageReply>(requests))
    call_postgres(
        [&] { pgstat_count_heap_insert(target, static_cast<PgStat_Counter>(reply.row_count)); });
  call_postgres(CommandCounterIncrement);
}

Oid clone_table(const RangeVar* source_name, RangeVar* target_name, const char* as_of) {
  std::optional<PastSnapshot> past;
  CloneSource source;
  Oid source_oid = InvalidOid;
  if (as_of != nullptr) {
    past = resolve_past_snapshot(as_of, GetActiveSnapshot());
    source = find_past_source(source_name, *past);
    for (const ColumnDefinition& column : source.definition.columns) {
      if (column.type_oid == InvalidOid) continue;
      if (auto detail = describe_type_change(column, past->state.snapshot))
        throw_unavailable_rows(source_name->relname, past->name, std::move(*detail));
    }
  } else {
    source_oid =
        call_postgres([&] { return RangeVarGetRelid(source_name, AccessShareLock, false); });
    source = describe_current_table(OpenRelation(source_oid, NoLock).get());
  }
  // At READ COMMITTED this snapshot follows the lock, so all of the table's constraints hold in it.
  call_postgres([] { PushActiveSnapshot(GetTransactionSnapshot()); });
  if (!past) check_storage_is_visible(OpenRelation(source_oid, NoLock).get(), GetActiveSnapshot());
  CloneStorage request{.transaction = make_current_read_context(GetActiveSnapshot()),
                       .source_id = source.storage_id};
  Gxid xmin = UINT64_MAX;
  if (past) {
    request.past_snapshot = past->state.snapshot;
    xmin = request.past_snapshot->get_xmin();
  } else if (IsolationUsesXactSnapshot()) {
    // An old snapshot can see the transaction's own row beside a deleted one with the same key.
    xmin = get_transaction_writes().written_table_oids.contains(source_oid)
               ? kInvalidGxid
               : request.transaction.snapshot.get_xmin();
  }
  const Oid target_oid = create_defined_table(target_name, source.definition, xmin);
  clone_rows(OpenRelation(target_oid, NoLock).get(), std::move(request));
  add_remaining_constraints(target_oid, source.definition);
  call_postgres(PopActiveSnapshot);
  return target_oid;
}

// C-style code.
RangeVar* parse_table_name(FunctionCallInfo fcinfo, int index, const char* parameter_name) {
  if (PG_ARGISNULL(index))
    ereport(ERROR, errcode(ERRCODE_NULL_VALUE_NOT_ALLOWED),
            errmsg("%s must not be null", parameter_name));
  return makeRangeVarFromNameList(textToQualifiedNameList(PG_GETARG_TEXT_PP(index)));
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_clone_table);
Datum mpp_clone_table(PG_FUNCTION_ARGS) {
  if (mpp::get_node_role() != mpp::NodeRole::kCoordinator) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("mpp.clone_table() can run only on the coordinator"));
  }
  PreventCommandIfReadOnly("mpp.clone_table()");
  const RangeVar* source_name = mpp::parse_table_name(fcinfo, 0, "source");
  RangeVar* target_name = mpp::parse_table_name(fcinfo, 1, "target");
  // A NULL must not select the current rows, since it may be the result of a failed lookup.
  if (PG_NARGS() > 2 && PG_ARGISNULL(2))
    ereport(ERROR, errcode(ERRCODE_NULL_VALUE_NOT_ALLOWED), errmsg("as_of must not be null"));
  const char* as_of = PG_NARGS() > 2 ? TextDatumGetCString(PG_GETARG_DATUM(2)) : nullptr;
  PG_RETURN_OID(mpp::call_cpp([&] { return mpp::clone_table(source_name, target_name, as_of); }));
}
}
