#include "engine/control/node_monitor.h"

#include <fmt/format.h>

#include <algorithm>

#include "engine/balance/median.h"
#include "transaction/quorum.h"

namespace mpp {
namespace {

constexpr ControlTime kPollInterval{1000};
// These two are multiples of ControlOptions::removal_delay. When the cluster starts or recovers
// from an outage of most nodes, some nodes need longer than others.
constexpr int kRecoveryDelayFactor = 5;
// While most nodes are silent, the coordinator itself is probably cut off.
constexpr int kMinorityDelayFactor = 15;
// A node is evicted when its flush latency has exceeded this multiple of the median for
// kEvictionDelay.
constexpr int kSlowLatencyFactor = 5;
constexpr ControlTime kEvictionDelay{4000};
constexpr ControlTime kMaxMedianLatency{100};
// A disk hangs only if its latency also exceeds this multiple of the median. Its replicas are
// removed before they are copied, so an overload of all disks must not reach that ratio.
constexpr int kStallLatencyFactor = 20;
// A node is evicted when it has left kMinPauseCount polls unanswered for kMinPauseDuration each,
// with at most kMaxPauseInterval between two of these pauses.
constexpr int kMinPauseCount = 3;
constexpr ControlTime kMinPauseDuration{1000};
constexpr ControlTime kMaxPauseInterval{10000};
// If more nodes are slow, the others could not take over their work.
constexpr size_t kNodesPerSlowEviction = 4;
// A verdict of FailureDetector can outlast its cause by this long.
constexpr ControlTime kMaxNetworkVerdictAge{35000};
// An idle node can seem fast, but a broken link stays visible. Both delays double with each
// eviction that follows the previous readmission within kEvictionMemoryTime.
constexpr ControlTime kMinReadmissionDelay{30000};
constexpr ControlTime kMinPartitionReadmissionDelay{3000};
constexpr int kMaxReadmissionDoublingCount = 6;
constexpr ControlTime kEvictionMemoryTime{600000};
// The reports of a broken link continue until TCP's next retransmission, so for up to this multiple
// of the fault's duration.
constexpr int kPartitionTimeoutFactor = 2;

// Lets `timer` grow at `rate` during a fault, and shrink at twice the normal rate otherwise.
// Returns whether it has reached `limit` during a fault.
bool advance_fault_timer(ControlTime& timer, bool is_faulty, ControlTime elapsed, ControlTime limit,
                         int rate = 1) {
  timer = std::clamp(timer + (is_faulty ? rate : -2) * elapsed, ControlTime(), limit);
  return is_faulty && timer == limit;
}

}  // namespace

const ReplicaStatus* NodeMonitor::Node::find_replica(ShardId shard_id) const {
  const auto status = std::ranges::find(
      report.replicas, shard_id, [](const ReplicaStatus& entry) { return entry.replica.shard_id; });
  return status == report.replicas.end() ? nullptr : &*status;
}

std::vector<NodeIndex> NodeMonitor::update_nodes(
    const ControlOptions& options, ControlTime now, ReplicaId map_version,
    absl::FunctionRef<bool()> are_shards_fully_replicated) {
  elapsed_ = now - std::exchange(now_, now);
  previous_removal_times_ = std::exchange(removal_times_, {});
  nodes_.resize(options.nodes.size(), {.down_time = now});
  polls_.resize(options.nodes.size());
  std::vector<NodeIndex> disconnected_nodes;
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    const NodeConnection previous =
        std::exchange(node.connection, environment_.get_connection(index));
    if (previous.is_up &&
        (!node.connection.is_up || node.connection.generation != previous.generation)) {
      disconnected_nodes.push_back(index);
      node.down_time = now;
      node.report_time.reset();
      polls_[index] = {};
    }
  }
  if (!has_half_answered_since({}, options)) {
    minority_time_ = now;
    has_recovery_delay_ |= !disconnected_nodes.empty();
  }
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    Poll& poll = polls_[index];
    if ((!node.connection.is_up || node.is_slow || node.is_cut_off() ||
         node.report.is_unwritable) &&
        minority_time_ != now)
      node.repair_timer += elapsed_;
    // The fault that disconnected a node may have affected others too, so their earlier reports no
    // longer prove that they are up.
    if (!disconnected_nodes.empty()) expire_report(index);
    if (!node.connection.is_up || poll.request_id != 0 || now < poll.next_time) continue;
    const ListReplicas request{.removes_salvaged_files = node.is_answering() &&
                                                         node.report.has_salvaged_files &&
                                                         are_shards_fully_replicated()};
    poll = {environment_.send_request(index, node.connection.generation, request), now, map_version,
            now + kPollInterval};
  }
  return disconnected_nodes;
}

bool NodeMonitor::try_confirm_removal(ShardId shard_id, ReplicaLocation removed,
                                      ReplicaLocation remaining) {
  const std::tuple key(shard_id, removed.node_index, remaining.node_index);
  const auto previous = previous_removal_times_.find(key);
  const ControlTime time = previous == previous_removal_times_.end() ? now_ : previous->second;
  removal_times_[key] = time;
  if (nodes_[remaining.node_index].report_time >= time) return true;
  expire_report(remaining.node_index);
  return false;
}

bool NodeMonitor::has_recent_report(NodeIndex node_index) const {
  return nodes_[node_index].report_time >= now_ - 2 * kPollInterval;
}

bool NodeMonitor::may_evict_node(NodeIndex node_index, const ControlOptions& options) const {
  size_t usable_count = 0;
  size_t evicted_count = 0;
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    if (options.nodes[index].is_drained) continue;
    usable_count += has_recent_report(index) && !nodes_[index].is_leaving() ? 1 : 0;
    evicted_count += nodes_[index].is_evicted ? 1 : 0;
  }
  if (options.copy_count <= 1) return false;
  // A partitioned node only gives up its leaderships, so no other node needs to take its replicas.
  if (nodes_[node_index].connection.is_partitioned) return usable_count > 1;
  return usable_count > options.copy_count &&
         evicted_count * kNodesPerSlowEviction < evicted_count + usable_count;
}

ControlTime NodeMonitor::track_disk_latency(NodeIndex node_index) {
  LatencyHistory& history = latency_histories_[node_index];
  const NodeConnection& connection = nodes_[node_index].connection;
  const ControlTime latency = connection.flush_latency;
  // The latency falls when the next request is answered.
  if (latency < std::exchange(history.previous_flush_latency, latency)) history.silent_time = {};
  if (connection.is_silent) history.silent_time += elapsed_;
  return latency - history.silent_time;
}

bool NodeMonitor::track_pauses(NodeIndex node_index, bool is_delaying_commits) {
  LatencyHistory& history = latency_histories_[node_index];
  const Poll& poll = polls_[node_index];
  if (now_ > history.pause_time + kMaxPauseInterval) history.pause_count = 0;
  if (poll.request_id == 0 || now_ < poll.request_time + kMinPauseDuration) {
    history.is_paused = false;
  } else if (is_delaying_commits && !std::exchange(history.is_paused, true)) {
    ++history.pause_count;
  }
  if (history.is_paused) history.pause_time = now_;
  return history.pause_count >= kMinPauseCount && now_ <= history.pause_time + kPollInterval;
}

void NodeMonitor::update_evictions(const ControlOptions& options,
                                   absl::FunctionRef<bool(NodeIndex)> is_transferring,
                                   absl::FunctionRef<bool(NodeIndex)> is_redundant) {
  latency_histories_.resize(nodes_.size());
  std::vector<double> latencies;
  for (const Node& node : nodes_) {
    if (node.is_answering())
      latencies.push_back(static_cast<double>(node.connection.flush_latency.count()));
  }
  if (latencies.empty()) return;
  const ControlTime median(static_cast<int64_t>(find_lower_median(std::move(latencies))));
  // If most nodes flush slowly, as in a bulk load, the cause is the workload and not one machine.
  const ControlTime limit = median > kMaxMedianLatency
                                ? ControlTime::max()
                                : std::max(options.slow_flush_latency, kSlowLatencyFactor * median);
  const ControlTime stall_limit =
      std::max({options.peer_timeout, options.slow_flush_latency, kStallLatencyFactor * median});
  // The stopping node may have the only replica of the shards that it shared with an evicted one.
  const bool is_any_node_stopping =
      std::ranges::any_of(nodes_, [](const Node& node) { return node.connection.is_stopping; });
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    LatencyHistory& history = latency_histories_[index];
    const NodeConnection& connection = node.connection;
    node.is_stalled = track_disk_latency(index) > stall_limit && node.is_answering();
    node.has_lasting_partition =
        advance_fault_timer(history.partition_time, connection.is_partitioned, elapsed_,
                            kPartitionTimeoutFactor * options.peer_timeout);
    if (!connection.has_slow_network) {
      history.network_excuse_end = {};
    } else if (is_transferring(index)) {
      history.network_excuse_end = now_ + kMaxNetworkVerdictAge;
    }
    const bool has_slow_flush = options.slow_flush_latency.count() > 0 &&
                                connection.flush_latency > limit && !is_transferring(index);
    const bool is_intermittent = track_pauses(index, has_slow_flush);
    const bool has_high_latency =
        has_slow_flush || is_intermittent ||
        (options.slow_flush_latency.count() > 0 && connection.has_slow_network &&
         now_ >= history.network_excuse_end);
    // A node that is paused only once must be able to catch up at once when it continues.
    const bool is_slow =
        is_intermittent || (has_recent_report(index) && median <= kMaxMedianLatency &&
                            (connection.is_partitioned || has_high_latency));
    // A partition stops every write that spans all nodes, so it takes only half the delay.
    const bool is_due = advance_fault_timer(history.slow_time, is_slow, elapsed_, kEvictionDelay,
                                            connection.is_partitioned ? 2 : 1);
    if ((is_due || is_intermittent) && !node.is_evicted && !is_any_node_stopping &&
        may_evict_node(index, options) && is_redundant(index)) {
      node.is_evicted = true;
      if (now_ > history.readmission_time + kEvictionMemoryTime) history.eviction_count = 0;
      ++history.eviction_count;
      history.evicted_slow_time = {};
    }
    if (!node.is_evicted) continue;
    if (is_slow) {
      const ControlTime delay =
          (has_high_latency ? kMinReadmissionDelay : kMinPartitionReadmissionDelay) *
          (1 << std::min(history.eviction_count - 1, kMaxReadmissionDoublingCount));
      history.readmission_time = now_ + delay;
    }
    node.is_evicted = now_ < history.readmission_time && !is_any_node_stopping;
    // A node that was only busy recovers without its leaderships, and its data stays.
    const bool is_still_slow =
        (is_slow || history.pause_count >= kMinPauseCount) && !connection.is_partitioned;
    const bool has_remained_slow = advance_fault_timer(history.evicted_slow_time, is_still_slow,
                                                       elapsed_, options.slow_node_delay);
    node.is_slow = node.is_evicted && (node.is_slow || has_remained_slow);
  }
}

bool NodeMonitor::handle_reply(NodeIndex node_index, uint64_t request_id,
                               const ReplicaReply& reply) {
  if (node_index >= polls_.size() || polls_[node_index].request_id != request_id) return false;
  Poll& poll = polls_[node_index];
  poll.request_id = 0;
  if (const auto* report = std::get_if<ListReplicasReply>(&reply)) {
    Node& node = nodes_[node_index];
    if (report->is_unwritable && !node.report.is_unwritable) {
      environment_.log_event(
          fmt::format("the data node with index {} cannot create segment files", node_index));
    }
    node.report = *report;
    node.report_time = poll.request_time;
    node.report_map_version = poll.map_version;
    if (!node.is_evicted && !report->is_unwritable) node.repair_timer = {};
  }
  return true;
}

bool NodeMonitor::should_remove_replicas(NodeIndex node_index,
                                         const ControlOptions& options) const {
  const Node& node = nodes_[node_index];
  if (node.connection.is_up) return false;
  const ControlTime outage = now_ - node.down_time;
  if (node.connection.has_invalid_disk) return true;
  if (node.connection.is_needed_for_quorum) return false;
  if (outage >= kMinorityDelayFactor * options.removal_delay) return true;
  if (!has_half_answered_since(node.down_time, options)) return false;
  if (node.down_time <= minority_time_) {
    return now_ - minority_time_ >=
           (has_recovery_delay_ ? kRecoveryDelayFactor : 1) * options.removal_delay;
  }
  return node.connection.has_timed_out || outage >= options.removal_delay;
}

bool NodeMonitor::has_half_answered_since(ControlTime time, const ControlOptions& options) const {
  size_t active_count = 0;
  size_t answered_count = 0;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (options.nodes[index].is_drained) continue;
    ++active_count;
    answered_count += nodes_[index].report_time >= time ? 1 : 0;
  }
  return has_removal_quorum(answered_count, active_count);
}

}  // namespace mpp
