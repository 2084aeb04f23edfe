#pragma once

// Decides which nodes should hold which shards. These functions have no side effects on a cluster.

#include <set>
#include <span>
#include <string>

#include "engine/control/cluster_layout.h"

namespace mpp {

inline constexpr size_t kShardsPerNode = 4;

enum class NodeAvailability : uint8_t {
  kAvailable,
  // The node is expected to return. It remains the target of its shards, but gets no others.
  kAbsent,
  // Remains a target only of the shards for which the map still lists its replica.
  kLost,
  // Must not be the target of any shard, but does not lower the number of copies. The node
  // therefore keeps the replicas that no other node can take.
  kSlow,
  // Must not be the target of any shard.
  kDrained,
};

struct AllocationNode {
  // See ClusterNode.
  std::string zone;
  NodeAvailability availability = NodeAvailability::kAvailable;
  // The shards of which the node has files, current or not.
  std::set<ShardId> stored_shard_ids;
};

// Returns `copy_count`, or the number of zones with a node that is not drained if that is lower.
size_t limit_copy_count(std::span<const AllocationNode> nodes, size_t copy_count);

// Updates layout.targets so that each shard has `copy_count` targets where possible, and the
// available nodes hold and lead equal numbers of shards. Changes as few targets as it can.
// `part_counts` is empty, or has for each shard the number of parts into which it is still to be
// split, or 0. Such a shard counts as its parts, and is not moved for balance.
void plan_targets(std::span<const AllocationNode> nodes, size_t copy_count, ClusterLayout& layout,
                  std::span<const size_t> part_counts = {});

// Returns a layout in which each shard's only target is its leader.
ClusterLayout make_layout(ShardMap map);
// Returns the layout of a new cluster, in which every target has an empty replica.
ClusterLayout make_initial_layout(std::span<const AllocationNode> nodes, size_t copy_count);

// Returns the ranges of a split into `part_count` parts.
std::vector<BucketRange> divide_buckets(BucketRange buckets, size_t part_count);

// Returns the ranges into which a shard should be split in a cluster of `node_count` nodes, or
// nothing if it is small enough.
std::vector<BucketRange> plan_split(BucketRange buckets, size_t node_count);

}  // namespace mpp
