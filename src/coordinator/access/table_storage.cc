#include "coordinator/access/table_storage.h"

#include <algorithm>
#include <roaring/roaring64map.hh>
#include "coordinator/access/page_functions.h"
#include "coordinator/derived_catalog/derived_lookup.h"

#include "coordinator/access/event_rewrite.h"
#include "coordinator/access/main_fork.h"
#include "coordinator/access/open_readers.h"
#include "coordinator/catalog/heap_conversions.h"
#include "coordinator/catalog/pending_drops.h"
#include "coordinator/catalog/placement_labels.h"
#include "coordinator/catalog/storage_file.h"
#include "coordinator/catalog/uncommitted_rewrites.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/session/read_retry.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "coordinator/derived_catalog/storage_table.h"
#include "coordinator/load/distributed_load.h"
#include "coordinator/load/write_plan.h"
#include "coordinator/query/distributed_query.h"
#include "coordinator/query/node_assignment.h"
#include "coordinator/time_travel/retired_storages.h"
#include "coordinator/write/shard_routing.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/multixact.h"
#include "catalog/storage.h"
#include "commands/tablecmds.h"
#include "commands/vacuum.h"
#include "optimizer/plancat.h"
#include "pgstat.h"
#include "storage/lmgr.h"
#include "storage/procarray.h"
#include "utils/inval.h"
}

namespace mpp {
namespace {

// PostgreSQL's assumption for a heap of ten pages, at 32 bytes per row.
constexpr double kDefaultRowCount = 2550;

// Skips the replicas that are down, unless a shard has no other.
std::map<NodeIndex, CompactStorage> make_compaction_requests(const TableDescriptor& table,
                                                             const CompactStorage& request) {
  std::map<NodeIndex, CompactStorage> requests;
  const std::shared_ptr<const ShardMap> map = get_shard_map();
  for (const Shard& shard : get_table_shards(*map, table)) {
    for (const auto& [node_index, replica_id] : shard.replicas) {
      if (is_node_up(node_index)) requests[node_index] = request;
    }
    if (std::ranges::none_of(shard.replicas, [&](ReplicaLocation replica) {
          return requests.contains(replica.node_index);
        }))
      requests[shard.get_leader_node()] = request;
  }
  return requests;
}

// A compaction is idempotent, so it is repeated like a read after the loss of a node.
void request_compaction(const TableDescriptor& table, const CompactStorage& request) {
  for (ReadRetry retry;;) {
    retry.start_attempt();
    try {
      // A node whose disk hangs stays connected after its removal.
      request_from_nodes<EmptyReply>(
          make_compaction_requests(table, request),
          [](NodeIndex node_index) { return has_listed_replica(*get_shard_map(), node_index); });
      return;
    } catch (const Error& error) {
      if (error.get_info().sqlstate != sqlstate::kConnectionFailure || !retry.should_retry(error))
        throw;
    }
  }
}

// Otherwise a follower may wait for its leader until a timeout.
bool are_all_replicas_connected() {
  const std::shared_ptr<const ShardMap> map = get_shard_map();
  for (NodeIndex index = 0; index < get_node_count(); ++index) {
    if (has_listed_replica(*map, index) &&
        (!is_node_up(index) || get_read_routing().nodes[index].is_cut_off))
      return false;
  }
  return true;
}

// A follower can adopt its leader's merges only after that node has finished them.
void compact_storage(const TableDescriptor& table) {
  request_compaction(table, {.schema = table.schema});
  const std::shared_ptr<const ShardMap> map = get_shard_map();
  const auto has_followers = [](const Shard& shard) { return shard.replicas.size() > 1; };
  if (get_cluster_version() >= kAwaitedAdoptionVersion &&
      std::ranges::any_of(get_table_shards(*map, table), has_followers) &&
      are_all_replicas_connected())
    request_compaction(table, {.schema = table.schema, .is_adoption = true});
}

void drop_storages(const std::vector<StorageId>& storage_ids, bool is_replicated,
                   bool is_retired = false) {
  if (storage_ids.empty()) return;
  const CommandId command_id = call_postgres([] { return GetCurrentCommandId(true); });
  std::map<NodeIndex, DropStorages> requests;
  for (const ShardId shard_id : list_table_shards(is_replicated)) {
    const ShardRoute leader = register_written_shard(shard_id);
    requests[leader.node_index].replicas.push_back(leader.replica);
  }
  for (auto& [node_index, request] : requests) {
    request.transaction = make_write_context(command_id, GetCurrentSubTransactionId());
    request.storage_ids = storage_ids;
    request.is_retired = is_retired;
  }
  request_from_nodes<EmptyReply>(requests);
}

void drop_storages_of_any_placement(const std::vector<StorageId>& storage_ids) {
  for (const bool is_replicated : {false, true}) drop_storages(storage_ids, is_replicated);
}

// Sends the committed rows and the transaction's own from node to node, and returns their count.
// `target` has the columns of `source`.
double copy_rows(const TableDescriptor& source, double estimated_row_count, Relation target) {
  QueryPlan plan;
  ScanOperator scan{.storage_id = source.schema.storage_id,
                    .is_replicated = source.placement == Placement::kReplicated};
  std::vector<ColumnId> columns;
  for (const ColumnSchema& column : source.schema.columns) {
    scan.columns.push_back({columns.emplace_back(plan.add_column(column.type)), column});
  }
  set_write_root(plan, {std::move(scan), {}, columns, 0, std::max(estimated_row_count, 1.0)},
                 {source.placement == Placement::kReplicated ? kAnyNode : kShardNodes}, target,
                 {columns.begin(), columns.end()}, /*is_rewrite=*/true);
  avoid_cut_links(plan);
  const LatestSnapshot snapshot;
  DistributedLoad load(std::move(plan), call_postgres([] { return GetCurrentCommandId(true); }),
                       snapshot.get(), {}, false, DuplicateKeyAction::kReportIndexBuild);
  return static_cast<double>(load.finish());
}

roaring::Roaring64Map list_visible_locators(Relation relation, Snapshot snapshot) {
  const std::unique_ptr<DistributedQuery> scan = DistributedQuery::start_table_scan(
      relation, snapshot, {{.column_number = kRowLocatorColumn, .type = {TypeId::kInt64}}});
  roaring::Roaring64Map locators;
  for (Batch batch; scan->fetch_batch(batch);) {
    const Vector column = flatten_vector(batch.columns[0]);
    locators.addMany(batch.row_count, column.get_values<uint64_t>());
  }
  return locators;
}

// Returns the transaction's snapshot if it has one, and that does not see the table's latest rows.
Snapshot find_outdated_snapshot(Relation relation) {
  if (!IsolationUsesXactSnapshot() || RelationUsesLocalBuffers(relation)) return nullptr;
  Snapshot snapshot = call_postgres(GetTransactionSnapshot);
  const LatestSnapshot latest;
  const bool is_current =
      have_same_commits(*snapshot, *latest.get()) ||
      (is_storage_visible(describe_table(relation)->schema.storage_id, snapshot) &&
       list_visible_locators(relation, snapshot) == list_visible_locators(relation, latest.get()));
  return is_current ? nullptr : snapshot;
}

void create_storage(Relation relation, const RelFileLocator* locator, char persistence,
                    TransactionId* frozen_xid, MultiXactId* min_multixact) {
  *frozen_xid = InvalidTransactionId;
  *min_multixact = InvalidMultiXactId;
  call_cpp([&] {
    if (!RelFileLocatorEquals(*locator, relation->rd_locator)) {
      drop_table_storage(relation);
      release_storage_file(relation);
    }
    create_storage_file(relation, *locator, persistence, allocate_storage_id());
  });
}

void truncate_new_storage(Relation relation) {
  call_cpp([&] {
    drop_table_storage(relation);
    overwrite_storage_file(relation, allocate_storage_id());
  });
  CacheInvalidateRelcache(relation);
  GetCurrentCommandId(true);
  CommandCounterIncrement();
}

// SET TABLESPACE moves only the coordinator's page.
void move_storage_file(Relation relation, const RelFileLocator* locator) {
  call_cpp([&] {
    create_storage_file(relation, *locator, relation->rd_rel->relpersistence,
                        read_storage_id(relation));
    release_storage_file(relation);
  });
  RelationDropStorage(relation);
}

void copy_for_vacuum_full(Relation old_table, Relation new_table, Relation index, bool /*use_sort*/,
                          TransactionId /*oldest_xmin*/, TransactionId* frozen_xid,
                          MultiXactId* min_multixact, double* row_count,
                          double* /*removed_row_count*/, double* /*dead_row_count*/) {
  if (index != nullptr) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("cannot cluster distributed table \"%s\" on an index",
                   RelationGetRelationName(old_table)),
            errhint("Use ALTER TABLE ... SET (mpp.order_by = 'column')."));
  }
  *frozen_xid = InvalidTransactionId;
  *min_multixact = InvalidMultiXactId;
  *row_count = call_cpp([&] {
    return copy_rows(*describe_table(old_table), old_table->rd_rel->reltuples, new_table);
  });
}

void vacuum_table(Relation relation, VacuumParams* /*parameters*/, BufferAccessStrategy) {
  const TimestampTz start_time = GetCurrentTimestamp();
  const FormData_pg_class& entry = *relation->rd_rel;
  BlockNumber block_count = entry.relpages;
  double row_count = entry.reltuples;
  // The nodes compact in the background, so autovacuum only has to advance relfrozenxid.
  if (!AmAutoVacuumWorkerProcess()) {
    const TableSize size = call_cpp([&] {
      compact_storage(*describe_table(relation));
      return measure_main_fork(relation, ReplicaSelection::kOnePerShard);
    });
    block_count = size.get_block_count();
    row_count = static_cast<double>(size.row_count);
  }
  // Rows have 64-bit ids, but PostgreSQL gives a rewritten table a valid relfrozenxid.
  const bool has_frozen_xid = TransactionIdIsValid(entry.relfrozenxid);
  vac_update_relstats(
      relation, block_count, row_count, 0, 0, entry.relhasindex,
      has_frozen_xid ? GetOldestNonRemovableTransactionId(relation) : InvalidTransactionId,
      has_frozen_xid ? GetOldestMultiXactId() : InvalidMultiXactId, nullptr, nullptr, false);
  pgstat_report_vacuum(RelationGetRelid(relation), false,
                       static_cast<PgStat_Counter>(std::max(row_count, 0.0)), 0, start_time);
}

uint64 get_relation_size(Relation relation, ForkNumber fork) {
  if (is_page_function_running()) return table_block_relation_size(relation, fork);
  if (fork != MAIN_FORKNUM && fork != InvalidForkNumber) return 0;
  TableSize& size = get_transaction_writes().last_table_size;
  size = call_cpp([&] { return measure_main_fork(relation, ReplicaSelection::kOnePerShard); });
  return uint64{size.get_block_count()} * BLCKSZ;
}

// Returns the cumulative statistics' count, with the changes that this session has yet to report.
double count_live_rows(Relation relation) {
  const PgStat_StatTabEntry* reported = pgstat_fetch_stat_tabentry(RelationGetRelid(relation));
  PgStat_Counter row_count = reported != nullptr ? reported->live_tuples : 0;
  if (const PgStat_TableStatus* pending = relation->pgstat_info) {
    if (pending->counts.truncdropped) row_count = 0;
    row_count += pending->counts.delta_live_tuples;
  }
  return static_cast<double>(row_count + count_uncommitted_rows(relation));
}

// Planning must not cost a round trip, so this uses the statistics of the coordinator.
void estimate_size(Relation relation, int32* attribute_widths, BlockNumber* block_count,
                   double* row_count, double* all_visible_fraction) {
  const double analyzed_rows = relation->rd_rel->reltuples;
  *row_count =
      std::max(count_live_rows(relation), analyzed_rows < 0 ? kDefaultRowCount : analyzed_rows);
  const double byte_count = *row_count * get_rel_data_width(relation, attribute_widths);
  *block_count = static_cast<BlockNumber>(std::min<double>(byte_count / BLCKSZ + 1, INT32_MAX));
  *all_visible_fraction = 0;
}

}  // namespace

void drop_table_storage(Relation relation) {
  if (!find_storage_id(relation)) {
    call_postgres([&] {
      ereport(WARNING, errcode(ERRCODE_DATA_CORRUPTED),
              errmsg("the file of distributed table \"%s\" has no storage id for this database",
                     RelationGetRelationName(relation)),
              errdetail("Its rows stay on the data nodes."));
    });
    return;
  }
  if (RelationUsesLocalBuffers(relation)) {
    // A session drops the orphans of its schema before it can create any temporary table, also one
    // that needs no data node. Autovacuum tries again later.
    const Oid schema_oid = RelationGetNamespace(relation);
    if (are_all_nodes_up()) {
      drop_storages_of_any_placement(take_deferred_storages(schema_oid));
    } else if (!relation->rd_islocaltemp && !AmAutoVacuumWorkerProcess()) {
      return defer_temporary_storage(schema_oid, read_storage_id(relation));
    }
  }
  // After a rewrite, the transient table has the old storage of the table that has the labels.
  const Oid original_oid = relation->rd_rel->relrewrite;
  const Oid table_oid = original_oid != InvalidOid ? original_oid : relation->rd_id;
  const StorageId storage_id = read_storage_id(relation);
  // The storage of an incremental view is empty.
  const bool has_history = !RelationUsesLocalBuffers(relation) && !is_derived_table(table_oid) &&
                           !call_postgres([&] { return is_storage_table(table_oid); });
  drop_storages({storage_id}, read_placement_labels(table_oid, 0).is_replicated,
                has_history && try_record_retired_storage(table_oid, storage_id));
}

void drop_database_storages(Oid database_oid) {
  drop_storages_of_any_placement(
      record_database_storages(database_oid, list_database_storages(database_oid)));
}

void retire_storages(const std::vector<StorageId>& storage_ids) {
  for (const bool is_replicated : {false, true})
    drop_storages(storage_ids, is_replicated, /*is_retired=*/true);
}

void rewrite_storage(Relation relation, absl::FunctionRef<void()> change_labels) {
  call_postgres([&] { LockRelation(relation, AccessExclusiveLock); });
  // Any other use may hold locators of the old storage, and gets ALTER TABLE's error.
  const std::vector<ReaderReference> readers = list_reader_references(relation);
  if (relation->rd_refcnt != 1 + std::ssize(readers) || !try_note_lockable_rows(relation, readers))
    call_postgres([&] { CheckTableNotInUse(relation, "rewrite"); });
  const bool has_events =
      has_queued_events(relation) || std::ranges::any_of(readers, &ReaderReference::has_row_marks);
  if (has_events) get_write_buffers().flush_all();
  Snapshot outdated_snapshot = find_outdated_snapshot(relation);
  const std::shared_ptr<const TableDescriptor> source = describe_table(relation);
  const double estimated_row_count = relation->rd_rel->reltuples;
  // This drops the old storage, from the shards that the old labels name.
  call_postgres([&] { RelationSetNewRelfilenumber(relation, relation->rd_rel->relpersistence); });
  change_labels();
  call_postgres(CommandCounterIncrement);
  note_own_rewrite(describe_table(relation)->schema.storage_id, outdated_snapshot,
                   {{source->schema.storage_id, source->placement == Placement::kReplicated}});
  const double row_count = has_events ? copy_rows_with_events(source, relation)
                                      : copy_rows(*source, estimated_row_count, relation);
  call_postgres([&] {
    CommandCounterIncrement();
    if (row_count == 0) return;
    vac_update_relstats(relation, RelationGetNumberOfBlocks(relation), row_count, 0, 0, true,
                        InvalidTransactionId, InvalidMultiXactId, nullptr, nullptr, true);
  });
}

void send_sort_order(const TableDescriptor& table) {
  request_compaction(table, {.schema = table.schema, .is_deferred = true});
}

void note_transient_table(Relation transient) {
  // The storage id of a temporary table is in the catalog.
  call_postgres(CommandCounterIncrement);
  const OpenRelation original(transient->rd_rel->relrewrite, NoLock);
  const bool copies_rows =
      is_distributed_table(original.get()) && original->rd_rel->relkind != RELKIND_MATVIEW;
  note_own_rewrite(read_storage_id(transient),
                   copies_rows ? find_outdated_snapshot(original.get()) : nullptr);
}

void note_transient_heap(Relation transient) {
  const OpenRelation original(transient->rd_rel->relrewrite, NoLock);
  if (Snapshot snapshot = find_outdated_snapshot(original.get()))
    note_outdated_conversion(original->rd_id, *snapshot);
}

void set_storage_callbacks(TableAmRoutine& routine) {
  routine.relation_set_new_filelocator = create_storage;
  routine.relation_nontransactional_truncate = truncate_new_storage;
  routine.relation_copy_data = move_storage_file;
  routine.relation_copy_for_cluster = copy_for_vacuum_full;
  routine.relation_vacuum = vacuum_table;
  routine.relation_size = get_relation_size;
  routine.relation_needs_toast_table = [](Relation) { return false; };
  routine.relation_estimate_size = estimate_size;
}

}  // namespace mpp
