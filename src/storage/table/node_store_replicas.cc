// The part of NodeStore that creates, checks and removes replicas.

#include "storage/replica_refusal.h"
#include "storage/table/node_store.h"

namespace mpp {
namespace {

std::set<Gxid> list_stamped_gxids(const ReplicaImage& image) {
  std::set<Gxid> gxids;
  for (const TableImage& table : image.tables) {
    for (const SegmentImage& segment : table.segments) {
      for (const auto& stamp : segment.versions.get_insertions()) gxids.insert(stamp.first);
      for (const auto& stamp : segment.versions.get_deletions()) gxids.insert(stamp.first);
    }
  }
  return gxids;
}

}  // namespace

bool NodeStore::has_replica(ShardReplica replica) const {
  const auto held = replicas_.find(replica.shard_id);
  return held != replicas_.end() && held->second.record.replica == replica &&
         held->second.record.is_complete;
}

void NodeStore::check_replica(ShardReplica replica) const {
  if (has_replica(replica)) return;
  throw Error(sqlstate::kSerializationFailure,
              fmt::format("replica {} of shard {} is not on this node", replica.replica_id,
                          replica.shard_id),
              {}, std::string(kReplicaRefusalHint));
}

void NodeStore::check_leader_epoch(ShardReplica replica, uint32_t leader_epoch) {
  check_replica(replica);
  uint32_t& max_leader_epoch = replicas_.at(replica.shard_id).max_leader_epoch;
  if (leader_epoch < max_leader_epoch) {
    throw Error(sqlstate::kSerializationFailure,
                fmt::format("leader epoch {} of shard {} has been superseded by epoch {}",
                            leader_epoch, replica.shard_id, max_leader_epoch),
                {}, std::string(kReplicaRefusalHint));
  }
  max_leader_epoch = leader_epoch;
}

std::vector<ReplicaRecord> NodeStore::list_replicas() const {
  std::vector<ReplicaRecord> records;
  for (const auto& [shard_id, held] : replicas_) {
    if (held.record.replica != kVersion1Replica) records.push_back(held.record);
  }
  return records;
}

std::vector<std::shared_ptr<const StoredSegment>> NodeStore::list_segments(ShardReplica replica) {
  std::vector<std::shared_ptr<const StoredSegment>> segments;
  for (const auto& [table_id, table] : get_tables(replica)) {
    for (const auto& [segment_id, segment] : table.get_segments())
      segments.push_back(segment.stored);
  }
  return segments;
}

std::vector<Gxid> NodeStore::find_prepared_writers(ShardReplica replica) const {
  std::vector<Gxid> gxids;
  for (const auto& [gxid, writer] : writers_) {
    if (participant_.is_prepared(gxid) && list_written_replicas(gxid).contains(replica)) {
      gxids.push_back(gxid);
    }
  }
  return gxids;
}

ReplicaImage NodeStore::export_replica(ShardReplica replica) {
  check_replica(replica);
  return export_tables(replica);
}

ReplicaImage NodeStore::export_tables(ShardReplica replica) {
  ReplicaImage image{.coverage = coverage_};
  for (const auto& [table_id, table] : get_tables(replica)) {
    if (auto table_image = table.export_image()) image.tables.push_back(std::move(*table_image));
  }
  return image;
}

void NodeStore::install_replica(ShardReplica replica, ReplicaImage image) {
  if (const auto held = replicas_.find(replica.shard_id);
      held != replicas_.end() && held->second.record.replica >= replica) {
    return check_replica(replica);
  }
  drop_replica(replica);
  add_replica(replica);
  // A stamp counts as undecided while its transaction has a PreparedRecord, which this node may
  // still have for another shard. The stamp itself proves that the transaction has committed.
  for (const Gxid gxid : list_stamped_gxids(image)) settle(gxid, true);
  // The source may have removed row versions that this node's coverage still protects.
  shrink_coverage(image.coverage);
  for (TableImage& table : image.tables) {
    const TableId table_id{replica, table.record.table_id.storage_id};
    get_or_create_table(table_id).install_image(std::move(table));
  }
  raise_vote_number(participant_.get_vote_number() + 1);
}

ReplicaImage NodeStore::export_recovery_source(ShardReplica source) {
  const auto held = replicas_.find(source.shard_id);
  const ReplicaId held_id = held == replicas_.end() ? 0 : held->second.record.replica.replica_id;
  if (held_id != source.replica_id) {
    throw_error(sqlstate::kSerializationFailure,
                "the replica of shard {} on this node has the id {}, not {}", source.shard_id,
                held_id, source.replica_id);
  }
  return export_tables(source);
}

void NodeStore::drop_replica(ShardReplica replica) {
  const auto held = replicas_.find(replica.shard_id);
  if (held == replicas_.end() || held->second.record.replica > replica) return;
  const ShardReplica dropped = held->second.record.replica;
  log_.erase_record(held->second.record_id);
  replicas_.erase(held);
  while (const auto tables = get_tables(dropped)) erase_table(tables.front().first);
  // The coordinator may no longer know the outcomes of the transactions on an old disk. They do not
  // matter for a transaction that has no writes left on this node.
  const auto is_held = [this](ShardReplica written) MPP_REQUIRES(this) {
    const auto other = replicas_.find(written.shard_id);
    return other != replicas_.end() && other->second.record.replica == written;
  };
  for (const Gxid gxid : find_prepared_writers(dropped)) {
    if (std::ranges::none_of(list_written_replicas(gxid), is_held)) settle(gxid, false);
  }
}

void NodeStore::invalidate_replicas() {
  for (auto& [shard_id, held] : replicas_) {
    held.record.is_complete = false;
    log_.replace_record(held.record_id, held.record);
  }
}

void NodeStore::add_replica(ShardReplica replica) {
  const ReplicaRecord record{replica};
  replicas_[replica.shard_id] = {record, log_.insert_record(record)};
}

}  // namespace mpp
