#include "engine/replication/write_set.h"

#include "engine/store/row_deleter.h"
#include "storage/table/stamp_codec.h"

namespace mpp {
namespace {

// Bounds a follower's memory, and its holds of the store's lock, during a bulk delete.
constexpr size_t kMaxDeleteBatchRowCount = size_t{1} << 20;

std::string encode_row_ids(std::span<const SegmentRows> rows) {
  roaring::Roaring64Map row_ids;
  for (const auto& [stored, position_set] : rows) {
    if (position_set.isEmpty()) continue;
    std::vector<uint32_t> positions(position_set.cardinality());
    position_set.toUint32Array(positions.data());
    const Vector ids =
        flatten_vector(stored->segment->read_rows(get_hidden_column(kRowIdColumn), positions));
    row_ids.addMany(positions.size(), reinterpret_cast<const uint64_t*>(ids.get_values<RowId>()));
  }
  return row_ids.isEmpty() ? std::string() : encode_set(std::move(row_ids));
}

void delete_row_ids(RowDeleter& deleter, std::string_view encoded_row_ids, bool is_moved) {
  if (encoded_row_ids.empty()) return;
  std::vector<RowId> batch;
  for (const uint64_t row_id : decode_set<roaring::Roaring64Map>(encoded_row_ids)) {
    batch.push_back(static_cast<RowId>(row_id));
    if (batch.size() == kMaxDeleteBatchRowCount)
      deleter.delete_rows(std::exchange(batch, {}), is_moved);
  }
  deleter.delete_rows(std::move(batch), is_moved);
}

// Returns this replica's files of the source of a clone, by the content keys of their clones.
std::map<std::string, std::shared_ptr<const StoredSegment>> list_clone_sources(
    NodeStore& store, ShardReplica replica, const TableWriteSet& writes) {
  std::map<std::string, std::shared_ptr<const StoredSegment>> sources;
  if (writes.clone_source_id == 0) return sources;
  const NodeStore::Lock lock = store.acquire_lock();
  const Table* table = store.find_table({replica, writes.clone_source_id});
  if (table == nullptr) return sources;
  for (const auto& [segment_id, segment] : table->get_segments()) {
    if (!segment.stored->metadata.file_name.empty())
      sources[get_clone_content_key(*segment.stored, writes.storage_id)] = segment.stored;
  }
  return sources;
}

}  // namespace

uint64_t LedShardWrites::count_deleted_rows() const {
  uint64_t row_count = 0;
  for (const TableWrites& table : tables) {
    for (const SegmentRows& rows : table.deleted_rows) row_count += rows.positions.cardinality();
    for (const SegmentRows& rows : table.moved_rows) row_count += rows.positions.cardinality();
  }
  return row_count;
}

std::vector<LedShardWrites> collect_led_writes(NodeStore& store,
                                               const PrepareTransaction& request) {
  const Gxid gxid = request.transaction.gxid;
  const NodeStore::Lock lock = store.acquire_lock();
  store.observe_transaction(request.transaction);
  std::set<ShardReplica> unlisted = store.list_written_replicas(gxid);
  for (const FollowedShard& shard : request.followed_shards) unlisted.erase(shard.replica);
  std::vector<LedShardWrites> writes;
  for (const LedShard& shard : request.led_shards) {
    store.check_leader_epoch(shard.replica, shard.leader_epoch);
    unlisted.erase(shard.replica);
    if (!shard.followers.empty())
      writes.push_back({shard, store.export_writes(gxid, shard.replica)});
  }
  if (!unlisted.empty()) {
    throw_error(sqlstate::kProtocolViolation,
                "transaction {} has written shard {}, but its commit omits it", gxid,
                unlisted.begin()->shard_id);
  }
  return writes;
}

ShardWriteSet encode_write_set(Gxid gxid, const LedShardWrites& writes, SegmentExporter& exporter) {
  ShardWriteSet write_set{gxid, writes.shard.replica, writes.shard.leader_epoch,
                          writes.count_deleted_rows()};
  size_t inline_byte_budget = kMaxInlineSegmentBytes;
  for (const TableWrites& table : writes.tables) {
    TableWriteSet encoded{.storage_id = table.storage_id,
                          .deleted_row_ids = encode_row_ids(table.deleted_rows),
                          .moved_row_ids = encode_row_ids(table.moved_rows),
                          .locks = table.locks,
                          .is_dropped = table.is_dropped,
                          .is_retired = table.is_retired,
                          .clone_source_id = table.clone_source_id};
    for (const auto& [stored, dead_positions] : table.inserted_segments) {
      encoded.inserted_segments.push_back(
          {exporter.export_segment(stored, inline_byte_budget), encode_positions(dead_positions)});
    }
    write_set.tables.push_back(std::move(encoded));
  }
  return write_set;
}

void apply_write_set(NodeStore& store, const SegmentBuilder& builder,
                     const ShardWriteSet& write_set, ImportSegment import_segment) {
  // The writes belong to no subtransaction, since the leader has applied all rollbacks.
  const TransactionContext transaction{.gxid = write_set.gxid};
  NodeStore::Lock lock = store.acquire_lock();
  store.check_leader_epoch(write_set.replica, write_set.leader_epoch);
  if (!write_set.tables.empty()) store.begin_write_set(write_set.gxid, write_set.replica);
  lock.unlock();
  for (const TableWriteSet& writes : write_set.tables) {
    const TableId table_id{write_set.replica, writes.storage_id};
    std::vector<SegmentRows> segments;
    const auto sources = list_clone_sources(store, write_set.replica, writes);
    for (const auto& [reference, dead_positions] : writes.inserted_segments) {
      const auto source = sources.find(reference.content_key);
      segments.push_back(
          {source == sources.end()
               ? import_segment(reference)
               : builder.clone_segment(*source->second, writes.storage_id, reference.metadata),
           decode_positions(dead_positions, reference.metadata.row_count)});
    }
    if (!sources.empty()) builder.sync_cloned_files();
    lock.lock();
    Table& table = store.open_table(transaction, table_id);
    for (auto& [stored, dead_positions] : segments) {
      table.insert_segment(transaction, std::move(stored), std::move(dead_positions));
    }
    // This replica may become the leader while the transaction is prepared.
    table.get_locks().restore_locks(transaction.gxid, writes.locks);
    if (writes.is_dropped) store.drop_table(transaction, table_id, writes.is_retired);
    lock.unlock();
    RowDeleter deleter(store, transaction, table_id, RowDeleter::Role::kFollower);
    delete_row_ids(deleter, writes.deleted_row_ids, false);
    delete_row_ids(deleter, writes.moved_row_ids, true);
  }
}

}  // namespace mpp
