// mpp.clone_table().

#include <functional>

#include "coordinator/catalog/logical_decoding.h"
#include "coordinator/catalog/storage_file.h"
#include "coordinator/clone/table_creation.h"
#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/derived_catalog/derived_lookup.h"
#include "coordinator/derived_catalog/storage_table.h"
#include "coordinator/time_travel/automatic_snapshots.h"
#include "coordinator/time_travel/past_table.h"
#include "coordinator/time_travel/retired_storages.h"
#include "coordinator/write/shard_routing.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"
#include "postgres/settings.h"
#include "postgres/subtransaction.h"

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
#include "utils/timestamp.h"
#include "utils/varlena.h"
}

namespace mpp {
namespace {

struct CloneSource {
  Oid table_oid = InvalidOid;
  StorageId storage_id = 0;
  TableDefinition definition;
};

[[noreturn]] void refuse_source(std::string_view name, const char* detail) {
  throw Error(sqlstate::kFeatureNotSupported, fmt::format(R"(cannot clone "{}")", name), detail);
}

// C-style code. Returns why the relation cannot be cloned, or nullptr.
const char* find_unsupported_property(Relation table) {
  if (table->rd_rel->relkind == RELKIND_PARTITIONED_TABLE)
    return "It is partitioned. Clone each partition instead.";
  if (!is_distributed_table(table)) return "It is not a distributed table.";
  if (find_inheritance_children(table->rd_id, NoLock) != NIL) return "It has child tables.";
  if (RELATION_IS_OTHER_TEMP(table)) return "It is a temporary table of another session.";
  if (!RelationIsPopulated(table)) return "It has not been populated.";
  if (is_storage_table(table->rd_id)) return "It is the storage of a derived table.";
  return nullptr;
}

// Its own storage is empty.
void refuse_incremental_view(Oid table_oid, std::string_view name) {
  if (is_derived_table(table_oid)) refuse_source(name, "It is an incremental view.");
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
  });
  if (const char* detail = call_postgres([&] { return find_unsupported_property(table); }))
    refuse_source(RelationGetRelationName(table), detail);
  refuse_incremental_view(table->rd_id, RelationGetRelationName(table));
  return {table->rd_id, describe_table(table)->schema.storage_id,
          read_table_definition(table->rd_id, LatestSnapshot().get()).value()};
}

// A retired storage can have columns that were dropped since, and has lost its privileges.
CloneSource describe_retired_table(RetiredStorage storage) {
  const bool is_owner = call_postgres([&] {
    return SearchSysCacheExists1(RELOID, storage.table_oid)
               ? object_ownercheck(RelationRelationId, storage.table_oid, GetUserId())
               : has_privs_of_role(GetUserId(), storage.last_owner_oid);
  });
  if (!is_owner) {
    throw_error(
        sqlstate::kInsufficientPrivilege,
        R"(must be owner of table "{}" to restore its dropped, truncated or rewritten rows)",
        storage.definition.table_name);
  }
  refuse_incremental_view(storage.table_oid, storage.definition.table_name);
  return {storage.table_oid, storage.storage_id, std::move(storage.definition)};
}

std::vector<RetiredStorage> list_dropped_tables(const RangeVar& name,
                                                const DistributedSnapshot& past) {
  if (name.schemaname != nullptr) return list_retired_storages(name.schemaname, name.relname, past);
  foreach_oid(schema_oid, call_postgres([] { return fetch_search_path(false); })) {
    const char* schema_name = call_postgres([&] { return get_namespace_name(schema_oid); });
    if (schema_name == nullptr) continue;
    std::vector<RetiredStorage> storages = list_retired_storages(schema_name, name.relname, past);
    if (!storages.empty()) return storages;
  }
  return {};
}

// Checks the privileges and the kind of a table only when it is called.
using SourceCandidate = std::function<CloneSource()>;

// Returns the tables that `name` can denote and that existed in `past`, in the order of precedence.
// Throws if there is none.
std::vector<SourceCandidate> list_past_sources(const RangeVar* name, const PastSnapshot& past) {
  const DistributedSnapshot& snapshot = past.state.snapshot;
  const Oid table_oid =
      call_postgres([&] { return RangeVarGetRelid(name, AccessShareLock, true); });
  const auto describe_named_table = [=] {
    return describe_current_table(OpenRelation(table_oid, NoLock).get());
  };
  std::vector<SourceCandidate> candidates;
  const auto add_storage = [&](const RetiredStorage& storage) {
    candidates.emplace_back([storage] { return describe_retired_table(storage); });
  };
  if (table_oid != InvalidOid) {
    const OpenRelation table(table_oid, NoLock);
    if (is_distributed_table(table.get()) && !RELATION_IS_OTHER_TEMP(table.get()) &&
        snapshot.is_finished(get_creator_gxid(read_storage_id(table.get())))) {
      candidates.emplace_back(describe_named_table);
    } else if (const auto storage = find_retired_storage(table_oid, snapshot)) {
      add_storage(*storage);
    }
  }
  for (const RetiredStorage& storage : list_dropped_tables(*name, snapshot)) {
    if (storage.table_oid != table_oid) add_storage(storage);
  }
  if (!candidates.empty()) return candidates;
  // This reports a table of an unsupported kind.
  if (table_oid != InvalidOid) describe_named_table();
  throw_unavailable_rows(
      name->relname, past.name,
      table_oid != InvalidOid
          ? "The table was created after the snapshot, or its history was not retained."
          : "No table has this name, and no dropped table with retained rows had it. The "
            "partitions of a partitioned table have their own names.");
}

void check_past_source(const CloneSource& source, const char* name, const PastSnapshot& past) {
  if (PastTable(source.table_oid, past).get_members().size() > 1)
    refuse_source(name, "It had child tables in the snapshot.");
  for (const ColumnDefinition& column : source.definition.columns) {
    if (column.type_oid == InvalidOid) continue;
    if (auto detail = describe_type_change(column, past.state))
      throw_unavailable_rows(name, past.name, std::move(*detail));
  }
}

// Returns the number of rows.
uint64_t clone_rows(Relation target, CloneStorage prototype) {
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
  uint64_t row_count = 0;
  for (const auto& [node_index, reply] : request_from_nodes<CloneStorageReply>(requests))
    row_count += reply.row_count;
  call_postgres([&] {
    pgstat_count_heap_insert(target, static_cast<PgStat_Counter>(row_count));
    CommandCounterIncrement();
  });
  return row_count;
}

// Thrown by create_clone() instead of a result without rows.
struct EmptySource : std::exception {};

Oid create_clone(CloneSource source, RangeVar* target_name, const PastSnapshot* past,
                 bool needs_rows = false) {
  // At READ COMMITTED this snapshot follows the lock, so all of the table's constraints hold in it.
  call_postgres([] { PushActiveSnapshot(GetTransactionSnapshot()); });
  if (past == nullptr)
    check_storage_is_visible(OpenRelation(source.table_oid, NoLock).get(), GetActiveSnapshot());
  CloneStorage request{.transaction = make_current_read_context(GetActiveSnapshot()),
                       .source_id = source.storage_id};
  Gxid xmin = UINT64_MAX;
  if (past != nullptr) {
    request.past_snapshot = past->state.snapshot;
    xmin = request.past_snapshot->get_xmin();
  } else if (IsolationUsesXactSnapshot()) {
    // An old snapshot can see the transaction's own row beside a deleted one with the same key.
    xmin = get_transaction_writes().written_table_oids.contains(source.table_oid)
               ? kInvalidGxid
               : request.transaction.snapshot.get_xmin();
  }
  const Oid target_oid = create_defined_table(target_name, source.definition, xmin);
  if (clone_rows(OpenRelation(target_oid, NoLock).get(), std::move(request)) == 0 && needs_rows)
    throw EmptySource();
  complete_defined_table(target_oid, source.definition, xmin);
  call_postgres(PopActiveSnapshot);
  return target_oid;
}

Oid clone_current_table(const RangeVar* source_name, RangeVar* target_name) {
  const Oid source_oid =
      call_postgres([&] { return RangeVarGetRelid(source_name, AccessShareLock, false); });
  CloneSource source = describe_current_table(OpenRelation(source_oid, NoLock).get());
  return create_clone(std::move(source), target_name, nullptr);
}

// Clones the first candidate that had rows, or else the first one.
Oid clone_past_table(const RangeVar* source_name, RangeVar* target_name, const PastSnapshot& past) {
  const auto clone_candidate = [&](const SourceCandidate& describe_source, bool needs_rows) {
    CloneSource source = describe_source();
    check_past_source(source, source_name->relname, past);
    return create_clone(std::move(source), target_name, &past, needs_rows);
  };
  const std::vector<SourceCandidate> candidates = list_past_sources(source_name, past);
  for (size_t index = 0; candidates.size() > 1 && index < candidates.size(); ++index) {
    try {
      Oid target_oid = InvalidOid;
      run_in_subtransaction([&] { target_oid = clone_candidate(candidates[index], true); });
      return target_oid;
    } catch (const EmptySource&) {
      continue;
    }
  }
  return clone_candidate(candidates.front(), false);
}

// C-style code.
RangeVar* parse_table_name(FunctionCallInfo fcinfo, int index, const char* parameter_name) {
  if (PG_ARGISNULL(index))
    ereport(ERROR, errcode(ERRCODE_NULL_VALUE_NOT_ALLOWED),
            errmsg("%s must not be null", parameter_name));
  return makeRangeVarFromNameList(textToQualifiedNameList(PG_GETARG_TEXT_PP(index)));
}

// C-style code. `resolve_snapshot` converts the argument as_of, if the function has one.
Datum run_clone_function(FunctionCallInfo fcinfo,
                         absl::FunctionRef<PastSnapshot(Datum as_of)> resolve_snapshot) {
  if (get_node_role() != NodeRole::kCoordinator) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("mpp.clone_table() can run only on the coordinator"));
  }
  PreventCommandIfReadOnly("mpp.clone_table()");
  const RangeVar* source_name = parse_table_name(fcinfo, 0, "source");
  RangeVar* target_name = parse_table_name(fcinfo, 1, "target");
  // A NULL must not select the current rows, since it may be the result of a failed lookup.
  if (PG_NARGS() > 2 && PG_ARGISNULL(2))
    ereport(ERROR, errcode(ERRCODE_NULL_VALUE_NOT_ALLOWED), errmsg("as_of must not be null"));
  PG_RETURN_OID(call_cpp([&] {
    return PG_NARGS() > 2
               ? clone_past_table(source_name, target_name, resolve_snapshot(PG_GETARG_DATUM(2)))
               : clone_current_table(source_name, target_name);
  }));
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_clone_table);
Datum mpp_clone_table(PG_FUNCTION_ARGS) {
  return mpp::run_clone_function(fcinfo, [](Datum as_of) {
    return mpp::resolve_past_snapshot(
        mpp::call_postgres([&] { return TextDatumGetCString(as_of); }), GetActiveSnapshot());
  });
}

PG_FUNCTION_INFO_V1(mpp_clone_table_at_time);
Datum mpp_clone_table_at_time(PG_FUNCTION_ARGS) {
  return mpp::run_clone_function(fcinfo, [](Datum as_of) {
    return mpp::resolve_past_time(DatumGetTimestampTz(as_of), GetActiveSnapshot());
  });
}
}
