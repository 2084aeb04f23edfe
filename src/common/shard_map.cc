#include "common/shard_map.h"

#include <algorithm>

namespace mpp {

const ReplicaLocation* Shard::find_replica(NodeIndex node_index) const {
  const auto replica = std::ranges::find(replicas, node_index, &ReplicaLocation::node_index);
  return replica == replicas.end() ? nullptr : &*replica;
}

const RemovedReplica* Shard::find_removed_replica(NodeIndex node_index) const {
  const auto removed = std::ranges::find_if(removed_replicas, [&](const RemovedReplica& replica) {
    return replica.location.node_index == node_index;
  });
  return removed == removed_replicas.end() ? nullptr : &*removed;
}

const RemovedReplica* Shard::find_current_removed_replica() const {
  const auto removed = std::ranges::find_if(removed_replicas, &RemovedReplica::is_current);
  return removed == removed_replicas.end() ? nullptr : &*removed;
}

const Shard* ShardMap::find_shard(ShardId shard_id) const {
  if (shard_id == kReplicatedShardId) return &replicated_shard;
  // Until the first split, a shard's id is its position.
  if (shard_id < shards.size() && shards[shard_id].id == shard_id) return &shards[shard_id];
  const auto shard = std::ranges::find(shards, shard_id, &Shard::id);
  return shard == shards.end() ? nullptr : &*shard;
}

const Shard& ShardMap::get_shard_for_hash(uint64_t hash) const {
  return *std::ranges::upper_bound(shards, get_bucket(hash), {},
                                   [](const Shard& shard) { return shard.buckets.end; });
}

ShardMap make_initial_shard_map(size_t node_count, size_t shards_per_node) {
  const size_t shard_count = node_count * shards_per_node;
  // Rounding up gives each node the buckets that it had in format version 1.
  const auto get_first_bucket = [&](size_t position) {
    return static_cast<uint32_t>((position * kBucketCount + shard_count - 1) / shard_count);
  };
  ShardMap map{.replicated_shard = {.id = kReplicatedShardId}};
  for (size_t position = 0; position < shard_count; ++position) {
    map.shards.push_back(
        {.id = static_cast<ShardId>(position),
         .buckets = {get_first_bucket(position), get_first_bucket(position + 1)},
         .replicas = {{static_cast<NodeIndex>(position / shards_per_node), kInitialReplicaId}}});
  }
  for (size_t index = 0; index < node_count; ++index) {
    map.replicated_shard.replicas.push_back({static_cast<NodeIndex>(index), kInitialReplicaId});
  }
  return map;
}

ShardAssignment assign_shards_to_leaders(const ShardMap& map) {
  ShardAssignment routes;
  routes.reserve(map.shards.size());
  for (const Shard& shard : map.shards) {
    routes.push_back({shard.get_leader_replica(), shard.get_leader_node(),
                      static_cast<uint16_t>(shard.buckets.begin)});
  }
  return routes;
}

std::vector<NodeIndex> list_assigned_nodes(std::span<const ShardRoute> routes) {
  std::vector<NodeIndex> nodes(routes.size());
  std::ranges::transform(routes, nodes.begin(), &ShardRoute::node_index);
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  return nodes;
}

BucketIndex::BucketIndex(std::span<const ShardRoute> routes) {
  for (size_t position = 1; position < routes.size(); ++position) {
    end_buckets_.push_back(routes[position].first_bucket);
  }
  end_buckets_.push_back(kBucketCount);
  uint16_t position = 0;
  for (uint32_t slot = 0; slot < first_positions_.size(); ++slot) {
    while (slot * kBucketsPerSlot >= end_buckets_[position]) ++position;
    first_positions_[slot] = position;
  }
}

}  // namespace mpp
