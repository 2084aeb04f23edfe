#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/hash.h"
#include "common/shard.h"

namespace mpp {

// A formerly listed replica whose files its node keeps.
struct RemovedReplica {
  ReplicaLocation location;
  // A PostgreSQL timestamp that precedes the first commit that the replica lacks. While it is 0, no
  // transaction that has written the shard may commit.
  int64_t stale_since = 0;

  // Returns whether the replica still has every acknowledged commit.
  [[nodiscard]] bool is_current() const { return stale_since == 0; }
  bool operator==(const RemovedReplica&) const = default;
};

struct Shard {
  ShardId id = kInvalidShardId;
  BucketRange buckets;
  // Increases whenever another replica becomes the leader.
  uint32_t leader_epoch = 1;
  // The replicas that have every acknowledged commit. Never empty; the first is the leader.
  std::vector<ReplicaLocation> replicas;
  // At most one for each node without a listed replica. Releases before 0.3.0 recorded none.
  std::vector<RemovedReplica> removed_replicas;
  // The map version at which a data loss was last accepted, or 0. In a replica with a lower id, the
  // same row ids may name other rows.
  ReplicaId min_replica_id = 0;

  [[nodiscard]] NodeIndex get_leader_node() const { return replicas.front().node_index; }
  [[nodiscard]] ShardReplica get_leader_replica() const {
    return {id, replicas.front().replica_id};
  }
  [[nodiscard]] std::span<const ReplicaLocation> get_followers() const {
    return std::span(replicas).subspan(1);
  }
  // Returns null if the node has no listed replica.
  [[nodiscard]] const ReplicaLocation* find_replica(NodeIndex node_index) const;
  [[nodiscard]] const RemovedReplica* find_removed_replica(NodeIndex node_index) const;
  // Returns a replica that must be marked as stale before the shard's next commit, or null.
  [[nodiscard]] const RemovedReplica* find_current_removed_replica() const;
  // Returns whether a data loss was accepted, and the recovery is unfinished. The listed replica
  // then does not exist, and only names the node that will have the shard.
  [[nodiscard]] bool is_fenced() const { return replicas.front().replica_id == min_replica_id; }
  bool operator==(const Shard&) const = default;
};

// Which nodes hold which rows. The coordinator stores it, and publishes each version once it is
// durable.
struct ShardMap {
  ReplicaId version = kInitialReplicaId;
  // The shards of the hashed and round-robin tables. Their ranges ascend and cover all buckets.
  std::vector<Shard> shards;
  Shard replicated_shard;
  // The id of an empty transaction that ended when a data loss was last accepted, or 0. A snapshot
  // that does not see it may have had rows that no later deletion accounts for, and whose row ids
  // were assigned again. Since cluster version 7.
  uint64_t fence_gxid = 0;

  // Also finds kReplicatedShardId. Returns null for a shard that has been split.
  [[nodiscard]] const Shard* find_shard(ShardId shard_id) const;
  // For single rows. BucketIndex is faster for batches.
  [[nodiscard]] const Shard& get_shard_for_hash(uint64_t hash) const;
  bool operator==(const ShardMap&) const = default;
};

// Returns a map in which node n leads the `shards_per_node` shards from id n * shards_per_node on,
// which have no followers. Every node has a replica of the replicated shard.
ShardMap make_initial_shard_map(size_t node_count, size_t shards_per_node);

// The replica that one statement uses for one shard.
struct ShardRoute {
  ShardReplica replica;
  NodeIndex node_index = 0;
  uint16_t first_bucket = 0;

  bool operator==(const ShardRoute&) const = default;
};

// One route for each of ShardMap::shards, in the same order.
using ShardAssignment = std::vector<ShardRoute>;

ShardAssignment assign_shards_to_leaders(const ShardMap& map);
// Returns the distinct nodes of `routes`, in ascending order.
std::vector<NodeIndex> list_assigned_nodes(std::span<const ShardRoute> routes);

// Maps a hash to the index of its shard in a ShardAssignment, in constant expected time.
class BucketIndex {
 public:
  explicit BucketIndex(std::span<const ShardRoute> routes);

  [[nodiscard]] uint32_t find_position(uint64_t hash) const {
    const uint32_t bucket = get_bucket(hash);
    uint32_t position = first_positions_[bucket / kBucketsPerSlot];
    while (bucket >= end_buckets_[position]) ++position;
    return position;
  }

 private:
  static constexpr uint32_t kBucketsPerSlot = 64;

  // For each slot of consecutive buckets, the position of the shard that holds the first of them.
  std::array<uint16_t, kBucketCount / kBucketsPerSlot> first_positions_{};
  std::vector<uint32_t> end_buckets_;
};

}  // namespace mpp
