#pragma once

#include <string>
#include <vector>

#include "common/shard_map.h"
#include "engine/replica_protocol.h"

namespace mpp {

struct ClusterNode {
  std::string name;
  // The address of the node's engine.
  std::string host;
  uint16_t port = 0;
  // No two replicas of a shard are placed in the same zone. If empty, the node is its own zone.
  std::string zone;
  // The node's replicas are moved to the other nodes.
  bool is_drained = false;

  bool operator==(const ClusterNode&) const = default;
};

// A published split, with what a recovery needs to repeat it on an older replica of its source.
struct SplitRecord {
  ShardId source_id = kInvalidShardId;
  // In the order of their bucket ranges.
  std::vector<ShardId> part_ids;
  // The first replicas of the parts have this id. A lower one is that of an abandoned attempt.
  ReplicaId replica_id = 0;
  // The split has divided a table by origin if this and the earlier records list its storage an odd
  // number of times. A table that is round-robin in all splits thus takes one entry.
  std::vector<StorageId> toggled_storage_ids;
  // The tables that this split is the first to divide by hash.
  std::vector<StorageDistribution> new_distributions;

  bool operator==(const SplitRecord&) const = default;
};

// An accepted loss from which a shard has continued with one of its own replicas. That replica
// assigns none of the row ids from before the shard's split again.
struct ContinuedFence {
  // The shard's min_replica_id.
  ReplicaId fence_id = 0;
  // The result of find_row_id_fence() before that loss.
  ReplicaId row_id_fence_id = 0;

  bool operator==(const ContinuedFence&) const = default;
};

// What the coordinator stores about the nodes and shards. Its serialization is part of the on-disk
// format.
struct ClusterLayout {
  ShardMap map;
  // For each of map.shards, the nodes that should hold it; the first should be its leader. A node
  // stays a target during a short outage, so that it later needs only the changes that it missed.
  std::vector<std::vector<NodeIndex>> targets;
  // By shard id, for all ids that were ever allocated, including those of unfinished splits.
  std::vector<BucketRange> bucket_ranges;
  // By node index.
  std::vector<ClusterNode> nodes;
  // The hashes of the node lists that a resize or an edit has replaced. The configuration of a
  // standby coordinator may still have one of them.
  std::vector<uint64_t> replaced_node_list_hashes;
  // Every node that the current dispatcher has activated counts its votes from above this number.
  uint64_t first_vote_number = 0;
  // True until all nodes have assigned their tables of format version 1 to shards.
  bool is_upgrade_pending = false;
  // The active cluster version; 0 in a layout of a release before 0.3.0.
  uint32_t cluster_version = 0;
  // The splits since cluster version 7, the oldest first.
  std::vector<SplitRecord> splits;
  // The round-robin tables that had a dropped column when a data loss was accepted. A split without
  // a record may have divided them by hash or by origin. Ascending.
  std::vector<StorageId> ambiguous_storage_ids;
  // Only for the shards that descend from a split without a record.
  std::vector<ContinuedFence> continued_fences;

  bool operator==(const ClusterLayout&) const = default;
};

// The format of serialize(ClusterLayout).
inline constexpr uint32_t kLayoutFormatVersion = 3;

// Also reads format version 2. Throws Error(kDataCorrupted).
ClusterLayout decode_layout(uint32_t format_version, std::string_view bytes);

// Depends on the names, addresses and zones. Part of the on-disk format.
uint64_t hash_node_list(std::vector<ClusterNode> nodes);

// Returns false if the layout shows that the cluster has never had more nodes. It cannot show that
// after a change of names, addresses or zones.
bool may_have_had_more_nodes(const ClusterLayout& layout);

// Applies a coordinator's configuration to the stored node list. The configuration changes names,
// addresses and zones, as after a restore. Only a resize adds, drains or removes nodes.
void apply_configured_nodes(const std::vector<ClusterNode>& nodes, ClusterLayout& layout);

// As apply_configured_nodes(), for a list that the operator has just edited. It applies even if it
// was replaced before, and the lists that it replaces remain outdated.
void apply_edited_nodes(const std::vector<ClusterNode>& nodes, ClusterLayout& layout);

}  // namespace mpp
