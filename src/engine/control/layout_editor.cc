#include "engine/control/layout_editor.h"

#include <algorithm>

namespace mpp {

ClusterLayout& LayoutEditor::edit_layout() {
  if (!std::exchange(has_unwritten_changes_, true)) ++next_.map.version;
  return next_;
}

Shard& LayoutEditor::edit_shard(ShardId shard_id) {
  ShardMap& map = edit_layout().map;
  return shard_id == kReplicatedShardId ? map.replicated_shard
                                        : *std::ranges::find(map.shards, shard_id, &Shard::id);
}

void LayoutEditor::remove_replica(ShardId shard_id, NodeIndex node_index) {
  Shard& shard = edit_shard(shard_id);
  const auto replica = std::ranges::find(shard.replicas, node_index, &ReplicaLocation::node_index);
  shard.removed_replicas.push_back({*replica});
  shard.replicas.erase(replica);
}

void LayoutEditor::add_replica(ShardId shard_id, ReplicaLocation replica) {
  edit_shard(shard_id).replicas.push_back(replica);
  forget_removed_replica(shard_id, replica.node_index);
}

void LayoutEditor::mark_removed_replicas_stale(ShardId shard_id, int64_t timestamp) {
  for (RemovedReplica& removed : edit_shard(shard_id).removed_replicas) {
    if (removed.is_current()) removed.stale_since = timestamp;
  }
}

void LayoutEditor::forget_removed_replica(ShardId shard_id, NodeIndex node_index) {
  std::erase_if(edit_shard(shard_id).removed_replicas, [&](const RemovedReplica& removed) {
    return removed.location.node_index == node_index;
  });
}

void LayoutEditor::replace_replicas(ShardId shard_id, ReplicaLocation replica) {
  Shard& shard = edit_shard(shard_id);
  const bool was_fenced = shard.is_fenced();
  while (!shard.replicas.empty()) remove_replica(shard_id, shard.replicas.back().node_index);
  if (was_fenced) shard.removed_replicas.clear();
  add_replica(shard_id, replica);
  ++shard.leader_epoch;
}

void LayoutEditor::fence_shard(ShardId shard_id, NodeIndex node_index) {
  // Skips a map version, so that no job builds a replica with the listed id.
  const ReplicaId unused_id = edit_layout().map.version + 1;
  next_.map.version = unused_id + 1;
  replace_replicas(shard_id, {node_index, unused_id});
  edit_shard(shard_id).min_replica_id = unused_id;
}

void LayoutEditor::change_leader(ShardId shard_id, NodeIndex node_index) {
  Shard& shard = edit_shard(shard_id);
  ++shard.leader_epoch;
  std::iter_swap(shard.replicas.begin(),
                 std::ranges::find(shard.replicas, node_index, &ReplicaLocation::node_index));
}

std::vector<SplitPart> LayoutEditor::allocate_parts(std::span<const BucketRange> ranges) {
  std::vector<BucketRange>& allocated = edit_layout().bucket_ranges;
  std::vector<SplitPart> parts;
  for (const BucketRange range : ranges) {
    // A repeated attempt reuses the shard ids of the first, with a new replica id.
    const size_t shard_id = std::ranges::find(allocated, range) - allocated.begin();
    if (shard_id == allocated.size()) allocated.push_back(range);
    parts.push_back({{static_cast<ShardId>(shard_id), next_.map.version}, range});
  }
  return parts;
}

void LayoutEditor::split_shard(ShardId shard_id, std::span<const SplitPart> parts) {
  std::vector<Shard>& shards = edit_layout().map.shards;
  const auto position = std::ranges::find(shards, shard_id, &Shard::id) - shards.begin();
  shards.insert(shards.begin() + position, parts.size() - 1, shards[position]);
  next_.targets.insert(next_.targets.begin() + position, parts.size() - 1, next_.targets[position]);
  for (size_t index = 0; index < parts.size(); ++index) {
    Shard& shard = shards[position + index];
    shard.id = parts[index].replica.shard_id;
    shard.buckets = parts[index].buckets;
    for (ReplicaLocation& replica : shard.replicas)
      replica.replica_id = parts[index].replica.replica_id;
  }
}

void LayoutEditor::publish_changes() {
  while (has_unpublished_changes()) {
    if (!written_) {
      has_unwritten_changes_ = false;
      environment_.write_layout(written_.emplace(next_));
    }
    if (!environment_.try_publish_layout(*written_)) return;
    published_ = *std::exchange(written_, std::nullopt);
  }
}

}  // namespace mpp
