#pragma once

// The identifiers of shards and of their replicas. They are part of the on-disk format.

#include <compare>
#include <cstdint>

#include "common/types.h"

namespace mpp {

// Identifies a shard permanently. A split retires the id, and gives each part a new one.
using ShardId = uint16_t;
inline constexpr int kShardIdBits = 13;
// No shard has this id.
inline constexpr ShardId kInvalidShardId = (1 << kShardIdBits) - 1;
// The shard that holds all replicated tables. The other shards have lower ids.
inline constexpr ShardId kReplicatedShardId = kInvalidShardId - 1;

// Distinguishes the successive replicas of one shard on one node. It is the version of the shard
// map that started the replica's copy or split, so a later replica has a higher id.
using ReplicaId = uint32_t;
// The id of the replicas that a cluster is created with.
inline constexpr ReplicaId kInitialReplicaId = 1;

// Names a replica in a request to its node. The node refuses the request unless it holds a complete
// replica of the shard with exactly this replica id.
struct ShardReplica {
  static constexpr size_t kFixedFieldCount = 2;
  ShardId shard_id = kInvalidShardId;
  ReplicaId replica_id = 0;

  auto operator<=>(const ShardReplica&) const = default;
};

// Names a replica of a given shard within the cluster.
struct ReplicaLocation {
  static constexpr size_t kFixedFieldCount = 2;
  NodeIndex node_index = 0;
  ReplicaId replica_id = 0;

  bool operator==(const ReplicaLocation&) const = default;
};

// The hash buckets from `begin` up to, but not including, `end`. Empty for kReplicatedShardId.
struct BucketRange {
  static constexpr size_t kFixedFieldCount = 2;
  uint32_t begin = 0;
  uint32_t end = 0;

  [[nodiscard]] bool contains(uint32_t bucket) const { return begin <= bucket && bucket < end; }
  bool operator==(const BucketRange&) const = default;
};

}  // namespace mpp
