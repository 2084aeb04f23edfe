#pragma once

// What the shard controller shows to the views and to mppctl.

#include <optional>

#include "engine/control/cluster_layout.h"

namespace mpp {

enum class ReplicaState : uint8_t {
  // The map lists the replica, so it has every acknowledged commit.
  kSynchronized,
  // The map lists the replica, but one of its files has failed its checksums.
  kDamaged,
  // The node should have a replica, and its copy is running.
  kCopying,
  // The node should have a replica, but its copy has not started.
  kStale,
  // The node no longer needs the replica, and has not dropped it yet.
  kObsolete,
};

struct ReplicaSummary {
  ShardId shard_id = kInvalidShardId;
  NodeIndex node_index = 0;
  bool is_leader = false;
  ReplicaState state = ReplicaState::kSynchronized;
  uint64_t byte_count = 0;
};

struct NodeSummary {
  // Not set unless the node answers.
  std::optional<uint64_t> free_disk_bytes;
  // The map lists the node for a shard that has a healthy replica on another node.
  bool has_replaceable_replica = false;
};

// What a node has of a lost shard, from the worst to the best.
enum class RecoverySource : uint8_t {
  kNone,
  // A replica on an old copy of the node's disk, or from before a split or an accepted data loss.
  kOldDisk,
  // A removed replica that may lack commits.
  kStaleReplica,
  // A removed replica that has every acknowledged commit.
  kCurrentReplica,
};

enum class RecoveryState : uint8_t {
  // Most nodes are down, so no listed replica may be removed.
  kNeedsQuorum,
  // The delay for removing a listed replica has not passed, or a node's report is outstanding.
  kWaiting,
  // The recovery may lose commits or the rows of damaged files, so an operator must accept it.
  kNeedsAcceptance,
  kRecovering,
};

// A shard without an available listed replica, and the plan for its recovery.
struct LostShard {
  ShardId shard_id = kInvalidShardId;
  RecoveryState state = RecoveryState::kNeedsQuorum;
  // The node that has `source`, and gets the new replica.
  NodeIndex node_index = 0;
  RecoverySource source = RecoverySource::kNone;
  // RemovedReplica::stale_since of a kStaleReplica; 0 if the time is unknown.
  int64_t stale_since = 0;
  // The nodes that may have another copy, but do not answer.
  std::vector<NodeIndex> down_nodes;
  // The connected nodes whose copies are not known to be older than `source`.
  std::vector<NodeIndex> alternative_nodes;
  // A file of `source` is damaged.
  bool is_damaged = false;
  // The shard descends from a split that has no SplitRecord.
  bool has_unrecorded_split = false;
  // The accepted recovery repeats such a split, and waits for another lost part of it.
  bool awaits_sibling = false;

  bool operator==(const LostShard&) const = default;
};

struct ControlSummary {
  std::vector<ReplicaSummary> replicas;
  // By node index.
  std::vector<NodeSummary> nodes;
  // The shards whose size, replicas or leader still differ from the plan.
  uint32_t unbalanced_shard_count = 0;
  uint32_t running_job_count = 0;
  std::string last_error;
  bool is_upgrade_pending = false;
  std::vector<LostShard> lost_shards;
};

}  // namespace mpp
