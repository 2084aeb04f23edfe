#include "coordinator/cluster/dispatcher/node_prober.h"

#include <algorithm>

#include "common/log.h"
#include "coordinator/cluster/shared/admission.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "engine/protocol.h"
#include "postgres/settings.h"

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kTickInterval{50};
// The remaining times are in seconds. A longer gap between two events is a pause of this process.
constexpr double kMaxClockStep = 0.1;
constexpr double kBalanceInterval = 0.2;
constexpr double kMinProbeInterval = 0.2;
// Bounds the coordinator's packet rate in a large cluster.
constexpr double kMaxProbesPerSecond = 400;
// Probes are rare once no read has run for this long.
constexpr double kIdleTime = 5;
constexpr double kIdleProbeInterval = 2;

// Queries that wait for a disk share more reads if more of them run, and their estimates of memory
// are often several times too high. Real use is what takes memory from the segment cache.
double adjust_overcommit(double overcommit, uint32_t waiting_scan_count, double memory_fraction) {
  constexpr double kMaxOvercommit = 4;
  constexpr double kMaxMemoryFraction = 0.6;
  constexpr double kStepFactor = 1.2;
  const bool may_grow = waiting_scan_count > 0 && memory_fraction < kMaxMemoryFraction;
  return std::clamp(may_grow ? overcommit * kStepFactor : overcommit / kStepFactor, 1.0,
                    kMaxOvercommit);
}

void publish_node_capacity(ReadRouting& routing, const std::vector<bool>& usable_nodes) {
  uint64_t node_count = 0;
  uint64_t thread_count = 0;
  uint64_t min_memory_bytes = UINT64_MAX;
  for (size_t index = 0; index < usable_nodes.size(); ++index) {
    const ReadRouting::Node& node = routing.nodes[index];
    if (!usable_nodes[index] || node.thread_count == 0) continue;
    ++node_count;
    thread_count += node.thread_count;
    min_memory_bytes = std::min<uint64_t>(min_memory_bytes, node.memory_limit_bytes);
  }
  if (node_count == 0) return;
  routing.node_thread_count = thread_count / node_count;
  routing.node_memory_bytes = min_memory_bytes;
}

}  // namespace

NodeProber::NodeProber(TcpMesh& mesh, SessionRouter& router)
    : mesh_(mesh), router_(router), timer_(mesh.get_io_context()) {
  schedule_tick();
}

double NodeProber::advance_clock() {
  const auto now = std::chrono::steady_clock::now();
  const std::chrono::duration<double> step = now - std::exchange(clock_update_time_, now);
  return clock_seconds_ += std::min(step.count(), kMaxClockStep);
}

void NodeProber::handle_reply(NodeIndex node_index, const ProbeNodeReply& reply) {
  detector_.handle_reply(node_index, reply, advance_clock());
  answered_nodes_.set(node_index);
  balancer_.add_activity(node_index, reply.activity);
  ReadRouting::Node& node = get_read_routing().nodes[node_index];
  node.waiting_scan_count = reply.activity.waiting_scan_count;
  node.memory_fraction = reply.activity.memory_fraction;
  node.thread_count = reply.activity.thread_count;
  node.memory_limit_bytes = reply.activity.memory_limit_bytes;
}

void NodeProber::schedule_tick() {
  timer_.expires_after(kTickInterval);
  timer_.async_wait([this](const asio::error_code& error) {
    if (error) return;
    const double now = advance_clock();
    // Read before the node list, which then covers all its nodes.
    const std::shared_ptr<const ShardMap> map = get_shard_map();
    if (detect_failures(now) || now >= next_balance_time_) {
      next_balance_time_ = now + kBalanceInterval;
      balance_reads(map);
    }
    schedule_tick();
  });
}

double NodeProber::choose_probe_interval(double now) {
  const uint32_t read_count = get_read_routing().read_count;
  if (std::exchange(seen_read_count_, read_count) != read_count ||
      estimate_running_query_count() > 0)
    last_read_time_ = now;
  if (now - last_read_time_ > kIdleTime) return kIdleProbeInterval;
  return std::max(kMinProbeInterval, static_cast<double>(inputs_.size()) / kMaxProbesPerSecond);
}

bool NodeProber::detect_failures(double now) {
  inputs_.resize(std::max(inputs_.size(), get_data_nodes().size()));
  for (size_t index = 0; index < inputs_.size(); ++index) {
    inputs_[index].generation = get_node_status(index).get_generation();
    inputs_[index].is_up = get_node_status(index).is_reachable(inputs_[index].generation);
  }
  for (auto& [index, request] : detector_.update_nodes(inputs_, now, choose_probe_interval(now))) {
    const SendBatch batch;
    send_queued_outcomes_to_node(mesh_, index);
    send_on_route(mesh_, {index, inputs_[index].generation},
                  encode_control_message({index}, {.body = std::move(request)}));
  }
  ReadRouting& routing = get_read_routing();
  std::vector<bool> usable_nodes;
  for (size_t index = 0; index < inputs_.size(); ++index) {
    const AvoidanceReason reason = detector_.get_avoidance_reason(index);
    usable_nodes.push_back(inputs_[index].is_up && reason == AvoidanceReason::kNone);
    ReadRouting::Node& node = routing.nodes[index];
    node.round_trip_seconds = detector_.get_round_trip_time(index);
    node.is_partition_suspected = detector_.is_partition_suspected(index);
    node.is_cut_off = detector_.is_cut_off(index);
    node.is_silent = mesh_.get_silence(index) > get_peer_timeout() / 10;
    // A partition leads to an eviction, which must not rest on one old reply.
    if (node.is_partition_suspected) last_read_time_ = now;
    if (node.avoidance_reason == reason) continue;
    if (node.avoidance_reason == AvoidanceReason::kNone) node.avoided_since = clock_update_time_;
    node.avoidance_reason = reason;
    if (reason == AvoidanceReason::kNone) continue;
    write_log(
        fmt::format("reads avoid the data node with index {}: {}", index, get_reason_name(reason)));
    ++routing.avoidance_count;
    router_.wake_sessions_of_node(index);
  }
  bool is_round_complete = true;
  for (size_t index = 0; index < inputs_.size(); ++index)
    is_round_complete &= !inputs_[index].is_up || answered_nodes_[index];
  if (is_round_complete) {
    answered_nodes_.reset();
    ++routing.probe_round_count;
  }
  return std::exchange(usable_nodes_, usable_nodes) != usable_nodes;
}

void NodeProber::balance_reads(const std::shared_ptr<const ShardMap>& map) {
  balancer_.rebalance(map, usable_nodes_, detector_.is_cluster_disk_bound());
  ReadRouting& routing = get_read_routing();
  publish_node_capacity(routing, usable_nodes_);
  uint32_t max_waiting_count = 0;
  double max_memory_fraction = 0;
  for (size_t index = 0; index < inputs_.size(); ++index) {
    routing.nodes[index].relative_cost = balancer_.get_relative_cost(index);
    routing.nodes[index].backlog_factor = balancer_.get_backlog_factor(index);
    routing.nodes[index].busy_fraction = std::min(balancer_.get_busy_fraction(index), 1.0);
    inputs_[index].is_irreplaceable = false;
    if (usable_nodes_[index]) {
      max_waiting_count =
          std::max<uint32_t>(max_waiting_count, routing.nodes[index].waiting_scan_count);
      max_memory_fraction =
          std::max<double>(max_memory_fraction, routing.nodes[index].memory_fraction);
    }
  }
  routing.max_waiting_scan_count = max_waiting_count;
  routing.memory_overcommit =
      adjust_overcommit(routing.memory_overcommit, max_waiting_count, max_memory_fraction);
  for (size_t position = 0; position < map->shards.size(); ++position) {
    const Shard& shard = map->shards[position];
    inputs_[shard.get_leader_node()].is_irreplaceable |= shard.replicas.size() == 1;
    for (size_t phase = 0; phase < kReadPhaseCount; ++phase) {
      routing.preferences[phase][shard.id].store(balancer_.get_reading_node(position, phase) + 1,
                                                 std::memory_order_relaxed);
    }
  }
}

}  // namespace mpp
