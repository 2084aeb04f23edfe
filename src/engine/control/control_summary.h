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

struct ControlSummary {
  std::vector<ReplicaSummary> replicas;
  // By node index.
  std::vector<NodeSummary> nodes;
  // The shards whose size, replicas or leader still differ from the plan.
  uint32_t unbalanced_shard_count = 0;
  uint32_t running_job_count = 0;
  std::string last_error;
  bool is_upgrade_pending = false;
};

}  // namespace mpp
