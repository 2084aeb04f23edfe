#pragma once

#include <chrono>
#include <string>
#include <variant>

#include "common/error.h"
#include "engine/control/cluster_layout.h"
#include "engine/control/shard_lock_kind.h"
#include "engine/replica_protocol.h"

namespace mpp {

// Durations, and times since the start of the controller.
using ControlTime = std::chrono::milliseconds;

using ReplicaRequest =
    std::variant<ListReplicas, CopyReplica, SplitReplica, DropReplica, RecoverReplica>;
// std::monostate answers DropReplica.
using ReplicaReply = std::variant<std::monostate, ErrorInfo, ListReplicasReply, ReplicaBuildReply>;

// What the coordinator's connection to a node shows.
struct NodeConnection {
  // The node is activated, so its disk has passed the check or its replicas are invalidated.
  bool is_up = false;
  // Changes whenever messages may have been lost.
  uint32_t generation = 0;
  // The last connection was closed because the node was silent for the network's timeout.
  bool has_timed_out = false;
  // The node is connected, but its disk is empty, old or foreign.
  bool has_invalid_disk = false;
  // With `has_invalid_disk`: no coordinator has ever activated that disk.
  bool has_empty_disk = false;
  // An operator is about to stop the node.
  bool is_stopping = false;
  // The round trip of the latest request that needed a flush, or its age if that is longer.
  ControlTime flush_latency{};
  // Not even heartbeats arrive, so `flush_latency` does not measure the disk.
  bool is_silent = false;
  // The node's probes take far longer than those of the others.
  bool has_slow_network = false;
  // The node cannot reach another data node, and is the one of the two that reads avoid.
  bool is_partitioned = false;
  // The same, but also before that verdict is confirmed.
  bool is_partition_suspected = false;
  // Too few nodes are up to go on without this one: the others could later confirm a disk of the
  // coordinator that still lists them.
  bool is_needed_for_quorum = false;
  // The highest cluster version that the node's release supports.
  uint32_t max_cluster_version = 0;
};

struct ControlOptions {
  std::vector<ClusterNode> nodes;
  // The number of replicas of each shard, including the leader.
  size_t copy_count = 1;
  // A node's replicas are removed from the map when it has been down for this long.
  ControlTime removal_delay{2000};
  // Its shards are copied to other nodes when it has been down for this long.
  ControlTime repair_delay{60000};
  // The flush latency from which a node can count as slow; 0 if none does.
  ControlTime slow_flush_latency{80};
  // The network's timeout. No shorter fault may fail a transaction. A node whose flush lasts longer
  // loses its replicas without a handover.
  ControlTime peer_timeout{5000};
  // The shards of an evicted node are moved when it has remained slow for this long.
  ControlTime slow_node_delay{};

  bool operator==(const ControlOptions&) const = default;
};

// Everything through which the ShardController acts. No method may block or call the controller.
class ControlEnvironment {
 public:
  virtual ~ControlEnvironment() = default;

  virtual NodeConnection get_connection(NodeIndex node_index) = 0;
  // Returns the request's id, for ShardController::handle_reply(). The request is dropped unless
  // the node's connection has `generation`.
  virtual uint64_t send_request(NodeIndex node_index, uint32_t generation,
                                ReplicaRequest request) = 0;

  // Starts to make the layout durable, after the vote numbers of all replies so far. It is not
  // called again before try_publish_layout() has returned true.
  virtual void write_layout(const ClusterLayout& layout) = 0;
  // If the written layout is durable, also on the standby coordinator, makes its map the one that
  // sessions use and returns true.
  virtual bool try_publish_layout(const ClusterLayout& layout) = 0;

  // Returns whether the lock is now held in exclusive mode. After a failed attempt, new
  // transactions wait until release_lock(). With `is_deferrable`, they do not while a
  // transaction is open that already held the lock at the previous release_lock().
  virtual bool try_acquire_lock(ShardLockKind kind, ShardId shard_id, bool is_deferrable) = 0;
  virtual void release_lock(ShardLockKind kind, ShardId shard_id) = 0;

  // Returns for how long the longest of the recently ended transactions has held its locks.
  virtual ControlTime get_transaction_duration() = 0;

  // Returns whether the status of the transaction has been removed, so that no node can settle it.
  virtual bool is_outcome_forgotten(Gxid gxid) = 0;
  // Returns the id of a transaction that has begun and ended within the call, and that is never
  // assigned again, or kInvalidGxid if that is impossible for now.
  virtual Gxid try_assign_fence_gxid() = 0;

  virtual void log_event(const std::string& message) = 0;
};

}  // namespace mpp
