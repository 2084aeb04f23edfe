#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <vector>

#include "engine/control/control_environment.h"

namespace mpp {

// Tracks which nodes answer, for how long the others have been down, and which replicas each holds.
class NodeMonitor {
 public:
  struct Node {
    NodeConnection connection;
    // The node's latest answer to ListReplicas. It is kept while the node is down.
    ListReplicasReply report;
    // When the request for `report` was sent. Not set if that was on an earlier connection.
    std::optional<ControlTime> report_time;
    // The published map version at that time.
    ReplicaId report_map_version = 0;
    // When the node was first seen to be down.
    ControlTime down_time{};
    // The duration of the current outage, partition, lasting slowness or unwritable disk, less the
    // time in which most nodes were down.
    ControlTime repair_timer{};
    // The node is slow or cannot reach a peer, so it gives up its leaderships and gets no replica.
    bool is_evicted = false;
    // Commits have kept waiting for its disk or link after its eviction, so its shards are moved.
    bool is_slow = false;
    // Its partition has outlasted the network's timeout, so its open writers need not be awaited.
    bool has_lasting_partition = false;
    // The node answers, but its disk hangs, so its transactions cannot end.
    bool is_stalled = false;

    [[nodiscard]] bool is_cut_off() const { return is_evicted && connection.is_partitioned; }
    [[nodiscard]] bool is_leaving() const {
      return connection.is_stopping || is_evicted || is_stalled || report.is_unwritable;
    }
    [[nodiscard]] bool is_answering() const { return report_time.has_value(); }
    // Returns null if `report` has no replica of the shard.
    [[nodiscard]] const ReplicaStatus* find_replica(ShardId shard_id) const;
  };

  explicit NodeMonitor(ControlEnvironment& environment) : environment_(environment) {}

  // Reads the connections, advances the timers and requests reports. Returns the nodes whose
  // connection has ended since the last call.
  std::vector<NodeIndex> update_nodes(const ControlOptions& options, ControlTime now,
                                      ReplicaId map_version,
                                      absl::FunctionRef<bool()> are_shards_fully_replicated);
  // Evicts the nodes that are far slower than the others or cut off from them, if `is_redundant`
  // allows it. Readmits a node when it has been healthy for a while, or for another node's stop.
  // `is_transferring` excuses a node's latency.
  void update_evictions(const ControlOptions& options,
                        absl::FunctionRef<bool(NodeIndex)> is_transferring,
                        absl::FunctionRef<bool(NodeIndex)> is_redundant);
  // Until most nodes are down again, a node that has not connected gets only the usual delay.
  void skip_recovery_delay() { has_recovery_delay_ = false; }
  // Returns false if the reply does not answer a request of this object.
  bool handle_reply(NodeIndex node_index, uint64_t request_id, const ReplicaReply& reply);
  // Returns whether the node of `remaining` has answered a request that was sent after the first of
  // the consecutive steps that have made this call. A destroyed machine seems healthy until its
  // connection times out.
  bool try_confirm_removal(ShardId shard_id, ReplicaLocation removed, ReplicaLocation remaining);
  // Makes the next update_nodes() request a report.
  void expire_report(NodeIndex node_index) { polls_[node_index].next_time = {}; }

  [[nodiscard]] const Node& get_node(NodeIndex node_index) const { return nodes_[node_index]; }
  [[nodiscard]] bool has_recent_report(NodeIndex node_index) const;
  // Returns whether the node has been down for long enough that its replicas should be removed.
  [[nodiscard]] bool should_remove_replicas(NodeIndex node_index,
                                            const ControlOptions& options) const;

 private:
  struct Poll {
    // 0 unless a request is unanswered.
    uint64_t request_id = 0;
    ControlTime request_time{};
    ReplicaId map_version = 0;
    ControlTime next_time{};
  };

  struct LatencyHistory {
    // Grows while the node is slow, and shrinks twice as fast otherwise.
    ControlTime slow_time{};
    // The same since the eviction.
    ControlTime evicted_slow_time{};
    // The same for a partition.
    ControlTime partition_time{};
    // The part of the current flush latency in which the node was silent.
    ControlTime silent_time{};
    ControlTime previous_flush_latency{};
    ControlTime readmission_time{};
    // Until then, a transfer may be the cause of NodeConnection::has_slow_network.
    ControlTime network_excuse_end{};
    int eviction_count = 0;
    // The pauses in the current series, and the last time at which the node was in one.
    int pause_count = 0;
    ControlTime pause_time{};
    bool is_paused = false;
  };

  // Returns the node's flush latency, less the time in which it was silent.
  ControlTime track_disk_latency(NodeIndex node_index);
  // Counts the node's pauses, and returns whether it pauses repeatedly. A pause counts only with
  // `is_delaying_commits`.
  bool track_pauses(NodeIndex node_index, bool is_delaying_commits);
  [[nodiscard]] bool may_evict_node(NodeIndex node_index, const ControlOptions& options) const;
  [[nodiscard]] bool has_half_answered_since(ControlTime time, const ControlOptions& options) const;

  ControlEnvironment& environment_;
  std::vector<Node> nodes_;
  std::vector<Poll> polls_;
  std::vector<LatencyHistory> latency_histories_;
  // The time of that first step, for the calls of try_confirm_removal() in the current step and in
  // the previous one. The key has the shard, the node to remove and the remaining node.
  std::map<std::tuple<ShardId, NodeIndex, NodeIndex>, ControlTime> removal_times_;
  decltype(removal_times_) previous_removal_times_;
  ControlTime now_{};
  // Between the last two calls of update_nodes().
  ControlTime elapsed_{};
  // The last time at which fewer than half of the nodes were answering.
  ControlTime minority_time_{};
  bool has_recovery_delay_ = true;
};

}  // namespace mpp
