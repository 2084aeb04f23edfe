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

}  // namespace

const ReplicaStatus* NodeMonitor::Node::find_replica(ShardId shard_id) const {
  const auto status = std::ranges::find(
      report.replicas, shard_id, [](const ReplicaStatus& entry) { return entry.replica.shard_id; });
  return status == report.replicas.end() ? nullptr : &*status;
}

std::vector<NodeIndex> NodeMonitor::update_nodes(const ControlOptions& options, ControlTime now,
                                                 ReplicaId map_version) {
  const ControlTime elapsed = now - std::exchange(now_, now);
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
    if (!node.connection.is_up && minority_time_ != now) node.repair_timer += elapsed;
    // Only new answers show that the same fault has not hit the other nodes.
    if (!disconnected_nodes.empty()) expire_report(index);
    if (!node.connection.is_up || poll.request_id != 0 || now < poll.next_time) continue;
    poll = {environment_.send_request(index, node.connection.generation, ListReplicas{}), now,
            map_version, now + kPollInterval};
  }
  return disconnected_nodes;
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
    node.repair_timer = {};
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
