#include "engine/control/node_monitor.h"

#include <algorithm>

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
// An idle node can seem fast, so this time doubles with each of its evictions.
constexpr ControlTime kMinReadmissionDelay{30000};
constexpr int kMaxReadmissionDoublingCount = 6;

}  // namespace

const ReplicaStatus* NodeMonitor::Node::find_replica(ShardId shard_id) const {
  const auto status = std::ranges::find(
      report.replicas, shard_id, [](const ReplicaStatus& entry) { return entry.replica.shard_id; });
  return status == report.replicas.end() ? nullptr : &*status;
}

std::vector<NodeIndex> NodeMonitor::update_nodes(const ControlOptions& options, ControlTime now,
                                                 ReplicaId map_version) {
  elapsed_ = now - std::exchange(now_, now);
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
  if (!has_half_answered_since({}, options)) minority_time_ = now;
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    Poll& poll = polls_[index];
    if ((!node.connection.is_up || node.is_evicted) && minority_time_ != now)
      node.repair_timer += elapsed_;
    // The fault that disconnected a node may have affected others too, so their earlier reports no
    // longer prove that they are up.
    if (!disconnected_nodes.empty()) expire_report(index);
    if (!node.connection.is_up || poll.request_id != 0 || now < poll.next_time) continue;
    poll = {environment_.send_request(index, node.connection.generation, ListReplicas{}), now,
            map_version, now + kPollInterval};
  }
  return disconnected_nodes;
}

void NodeMonitor::update_evictions(const ControlOptions& options,
                                   absl::FunctionRef<bool(NodeIndex)> is_transferring) {
  latency_histories_.resize(nodes_.size());
  const auto has_recent_report = [&](const Node& node) {
    return node.report_time >= now_ - 2 * kPollInterval;
  };
  std::vector<ControlTime> latencies;
  bool may_evict = options.copy_count > 1 && options.slow_flush_latency.count() > 0;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const Node& node = nodes_[index];
    if (node.is_answering()) latencies.push_back(node.connection.flush_latency);
    // An eviction costs redundancy, so it must not add to another node's outage.
    may_evict &= options.nodes[index].is_drained || node.repair_timer > 2 * options.repair_delay ||
                 (has_recent_report(node) && !node.is_leaving());
  }
  if (latencies.empty()) return;
  may_evict &= latencies.size() > options.copy_count;
  std::ranges::sort(latencies);
  const ControlTime median = latencies[(latencies.size() - 1) / 2];
  // If most nodes flush slowly, as in a bulk load, the cause is the workload and not one machine.
  const ControlTime limit = median > kMaxMedianLatency
                                ? ControlTime::max()
                                : std::max(options.slow_flush_latency, kSlowLatencyFactor * median);
  const bool is_any_node_stopping =
      std::ranges::any_of(nodes_, [](const Node& node) { return node.connection.is_stopping; });
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    LatencyHistory& history = latency_histories_[index];
    node.is_stalled = node.is_answering() &&
                      node.connection.flush_latency > std::max(limit, options.stall_timeout);
    // A node that is only paused must be able to catch up at once when it continues.
    const NodeConnection& connection = node.connection;
    const bool has_high_latency = connection.flush_latency > limit || connection.has_slow_network;
    const bool is_slow =
        has_recent_report(node) && median <= kMaxMedianLatency &&
        (connection.is_partitioned || (has_high_latency && !is_transferring(index)));
    // A partition stops every write that spans all nodes, so it takes only half the delay.
    const int rate = !is_slow ? -2 : connection.is_partitioned ? 2 : 1;
    history.slow_time =
        std::clamp(history.slow_time + rate * elapsed_, ControlTime(), kEvictionDelay);
    if (history.slow_time == kEvictionDelay && !node.is_evicted &&
        std::exchange(may_evict, false)) {
      node.is_evicted = true;
      ++history.eviction_count;
    }
    if (!node.is_evicted) continue;
    node.is_stalled |= is_slow && connection.is_partitioned;
    if (is_slow)
      history.readmission_time =
          now_ + kMinReadmissionDelay *
                     (1 << std::min(history.eviction_count - 1, kMaxReadmissionDoublingCount));
    // The stopping node may have the only replica of the shards that the two had shared.
    node.is_evicted = now_ < history.readmission_time && !is_any_node_stopping;
  }
}

bool NodeMonitor::handle_reply(NodeIndex node_index, uint64_t request_id,
                               const ReplicaReply& reply) {
  if (node_index >= polls_.size() || polls_[node_index].request_id != request_id) return false;
  Poll& poll = polls_[node_index];
  poll.request_id = 0;
  if (const auto* report = std::get_if<ListReplicasReply>(&reply)) {
    Node& node = nodes_[node_index];
    node.report = *report;
    node.report_time = poll.request_time;
    node.report_map_version = poll.map_version;
    if (!node.is_evicted) node.repair_timer = {};
  }
  return true;
}

bool NodeMonitor::should_remove_replicas(NodeIndex node_index,
                                         const ControlOptions& options) const {
  const Node& node = nodes_[node_index];
  if (node.connection.is_up) return false;
  const ControlTime outage = now_ - node.down_time;
  if (outage >= kMinorityDelayFactor * options.removal_delay) return true;
  if (node.connection.has_invalid_disk) return true;
  if (!has_half_answered_since(node.down_time, options)) return false;
  if (node.down_time <= minority_time_) {
    return now_ - minority_time_ >= kRecoveryDelayFactor * options.removal_delay;
  }
  return node.connection.has_timed_out || outage >= options.removal_delay;
}

bool NodeMonitor::has_half_answered_since(ControlTime time, const ControlOptions& options) const {
  int balance = 0;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (!options.nodes[index].is_drained) balance += nodes_[index].report_time >= time ? 1 : -1;
  }
  return balance >= 0;
}

}  // namespace mpp
