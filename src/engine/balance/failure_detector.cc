#include "engine/balance/failure_detector.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "engine/balance/median.h"

namespace mpp {
namespace {

// A node is silent, or a probe is slow, if the delay exceeds both the time in seconds and the
// multiple of the median round trip time.
constexpr double kMinSilentTime = 0.4;
constexpr double kSilentFactor = 4;
constexpr double kMinSlowTime = 0.05;
constexpr double kSlowFactor = 8;
constexpr size_t kMinSlowProbeCount = 4;

// A quarantine for a slow network ends if a probe of this size takes at most twice the time of a
// slow probe.
constexpr size_t kPaddingBytes = size_t{256} << 10;

// A node that gets more of its processor than this is left to ReadBalancer.
constexpr double kMinStalledFraction = 0.85;
constexpr double kMaxMedianStalledFraction = 0.4;
constexpr double kStallAveragingTime = 0.5;

// The average outlasts most quarantines, during which a node has no scans.
constexpr double kDiskWaitAveragingTime = 20;
constexpr double kMinDiskBoundFraction = 0.1;
// Queries in a disk-bound cluster take seconds, and avoiding a node repeats them on cold caches.
// The times after which a node is silent or slow are then this many times longer.
constexpr double kDiskBoundDelayFactor = 8;

// The duration doubles each time that a node fails again within kMaxQuarantineDuration.
constexpr double kMinQuarantineDuration = 2;
constexpr double kMaxQuarantineDuration = 32;
// If more nodes look slow, the cause is probably the workload, and the others would be next.
constexpr size_t kNodesPerQuarantine = 8;

// A node that has come up needs this long to connect to its peers, also after a partition.
constexpr double kPeerConnectionTime = 5;

// An avoidance that ends within kMaxRetractionAge counts as retracted: it was probably a false
// positive, and repeated queries needlessly. Each kRetractionsPerNoiseFactor nodes with a
// retraction within kNoiseTime add 1 to noise_factor_, which multiplies the thresholds. Nodes are
// counted instead of retractions, so that one unstable machine does not delay the detection of
// failures on the others.
constexpr double kMaxRetractionAge = 5;
constexpr double kNoiseTime = 120;
constexpr double kRetractionsPerNoiseFactor = 3;
constexpr double kMaxNoiseFactor = 4;
// A partition must last this long for each unit by which the factor exceeds 1.
constexpr double kPartitionConfirmationTime = 0.5;

}  // namespace

void FailureDetector::Node::start_quarantine(AvoidanceReason new_reason, double now) {
  if (now > quarantine_end + kMaxQuarantineDuration) quarantine_duration = 0;
  quarantine_duration =
      std::clamp(2 * quarantine_duration, kMinQuarantineDuration, kMaxQuarantineDuration);
  quarantine_end = now + quarantine_duration;
  quarantine_reason = new_reason;
}

void FailureDetector::handle_reply(NodeIndex node_index, const ProbeNodeReply& reply, double now) {
  if (node_index >= nodes_.size()) return;
  Node& node = nodes_[node_index];
  if (!std::exchange(node.is_probe_pending, false)) return;
  node.unreachable_peers = reply.unreachable_peers;
  node.peer_report_time = *node.last_probe_time;
  if (const NodeActivity& activity = reply.activity; activity.elapsed_seconds > 0) {
    node.stalled_fraction =
        std::lerp(activity.stalled_seconds / activity.elapsed_seconds, node.stalled_fraction,
                  std::exp(-activity.elapsed_seconds / (noise_factor_ * kStallAveragingTime)));
    node.disk_wait_fraction =
        std::lerp(activity.waiting_scan_count > 0 ? 1.0 : 0.0, node.disk_wait_fraction,
                  std::exp(-activity.elapsed_seconds / kDiskWaitAveragingTime));
  }
  const double delay = now - *node.last_probe_time;
  const double slow_time =
      noise_factor_ * std::max(delay_factor_ * kMinSlowTime, kSlowFactor * median_round_trip_time_);
  if (!node.is_probe_padded) {
    node.round_trip_time = delay;
    if (node.reason == AvoidanceReason::kSilent) (node.slow_probes <<= 1).set(0);
    (node.slow_probes <<= 1).set(0, delay > slow_time);
  } else if (delay > 2 * slow_time) {
    node.start_quarantine(AvoidanceReason::kSlowNetwork, now);
  } else {
    node.quarantine_reason = AvoidanceReason::kNone;
    node.slow_probes.reset();
  }
}

bool FailureDetector::is_cluster_disk_bound() const {
  std::vector<double> fractions;
  for (const Node& node : nodes_) {
    if (node.input.is_up) fractions.push_back(node.disk_wait_fraction);
  }
  return find_lower_median(std::move(fractions)) > kMinDiskBoundFraction;
}

void FailureDetector::update_quarantines(double now) {
  std::vector<double> stalled_fractions;
  size_t quarantine_count = 0;
  for (Node& node : nodes_) {
    if (node.quarantine_reason == AvoidanceReason::kStalled && now >= node.quarantine_end) {
      node.quarantine_reason = AvoidanceReason::kNone;
    }
    if (node.quarantine_reason != AvoidanceReason::kNone) ++quarantine_count;
    if (node.input.is_up) stalled_fractions.push_back(node.stalled_fraction);
  }
  const bool are_most_running =
      find_lower_median(stalled_fractions) < kMaxMedianStalledFraction && !is_cluster_disk_bound();
  for (Node& node : nodes_) {
    if (quarantine_count * kNodesPerQuarantine >= stalled_fractions.size()) return;
    const bool is_stalled = are_most_running && node.stalled_fraction > kMinStalledFraction;
    if (node.quarantine_reason == AvoidanceReason::kNone &&
        (is_stalled || node.slow_probes.count() >= kMinSlowProbeCount)) {
      node.start_quarantine(is_stalled ? AvoidanceReason::kStalled : AvoidanceReason::kSlowNetwork,
                            now);
      ++quarantine_count;
    }
  }
}

void FailureDetector::update_noise_factor(double now) {
  const auto retraction_count = std::ranges::count_if(
      nodes_, [&](const Node& node) { return node.retraction_time > now - kNoiseTime; });
  noise_factor_ = std::clamp(static_cast<double>(retraction_count) / kRetractionsPerNoiseFactor,
                             1.0, kMaxNoiseFactor);
}

void FailureDetector::set_reason(Node& node, AvoidanceReason reason, double now) const {
  if (reason != AvoidanceReason::kPartitioned) {
    node.partition_time.reset();
  } else {
    node.partition_time = node.partition_time.value_or(now);
    const double confirmation_time = (noise_factor_ - 1) * kPartitionConfirmationTime;
    const bool is_confirmed = node.reason != AvoidanceReason::kNone || node.is_cut_off ||
                              now >= *node.partition_time + confirmation_time;
    if (!node.has_overdue_link || !is_confirmed) reason = AvoidanceReason::kNone;
  }
  node.is_cut_off |= reason == AvoidanceReason::kPartitioned;
  const bool was_avoided = std::exchange(node.reason, reason) != AvoidanceReason::kNone;
  if (reason != AvoidanceReason::kNone) return;
  if (was_avoided && now < node.use_time + kMaxRetractionAge) node.retraction_time = now;
  node.use_time = now;
}

std::vector<NodeIndex> FailureDetector::list_reporting_peers(NodeIndex node_index) const {
  std::vector<NodeIndex> peers;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    // A node that has come up may be a new machine, which knows nothing of the old connection.
    const Node& peer = nodes_[index];
    const bool is_new = peer.input.is_up && peer.down_time > nodes_[node_index].last_probe_time;
    if (index != node_index &&
        (is_new || std::ranges::count(peer.unreachable_peers, node_index) > 0))
      peers.push_back(static_cast<NodeIndex>(index));
  }
  return peers;
}

// Computes a greedy vertex cover of the broken links between the nodes that are still in use.
void FailureDetector::avoid_partitioned_nodes(std::vector<AvoidanceReason>& reasons) {
  const auto is_up = [&](size_t index) {
    return index < nodes_.size() && nodes_[index].input.is_up;
  };
  std::vector<std::vector<size_t>> broken_links(nodes_.size());
  // Broken links with an end that is avoided for another reason. They count in the priority, or a
  // late probe would change the avoided side after the controller has removed its replicas.
  std::vector<size_t> covered_link_counts(nodes_.size());
  for (Node& node : nodes_) node.has_overdue_link = false;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    for (const NodeIndex peer : nodes_[index].unreachable_peers) {
      if (!is_up(index) || !is_up(peer) || peer == index) continue;
      if (reasons[index] != AvoidanceReason::kNone || reasons[peer] != AvoidanceReason::kNone) {
        ++covered_link_counts[index];
        ++covered_link_counts[peer];
        continue;
      }
      const double down_time = std::max(nodes_[index].down_time, nodes_[peer].down_time);
      if (nodes_[index].peer_report_time >= down_time + kPeerConnectionTime)
        nodes_[index].has_overdue_link = nodes_[peer].has_overdue_link = true;
      broken_links[index].push_back(peer);
      broken_links[peer].push_back(index);
    }
  }
  const auto get_priority = [&](const std::vector<size_t>& links) {
    const size_t index = &links - broken_links.data();
    const Node& node = nodes_[index];
    return std::tuple(!links.empty(), !node.input.is_irreplaceable,
                      links.size() + covered_link_counts[index],
                      node.partition_time.has_value() || node.is_cut_off);
  };
  while (true) {
    const auto links = std::ranges::max_element(broken_links, {}, get_priority);
    if (links == broken_links.end() || links->empty()) break;
    const size_t index = links - broken_links.begin();
    reasons[index] = AvoidanceReason::kPartitioned;
    for (const size_t peer : std::exchange(*links, {})) std::erase(broken_links[peer], index);
  }
  for (size_t index = 0; index < nodes_.size(); ++index) {
    nodes_[index].is_cut_off &=
        covered_link_counts[index] > 0 || reasons[index] == AvoidanceReason::kPartitioned;
  }
}

// Finds the broken links that avoid_partitioned_nodes() skips, because an end was already avoided.
// Both ends must still answer probes kPeerConnectionTime after the first report.
void FailureDetector::detect_avoided_link_ends(double now) {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    const double start_time = std::exchange(node.first_report_time, {}).value_or(now);
    for (const NodeIndex peer_index : node.unreachable_peers) {
      if (peer_index >= nodes_.size()) continue;
      Node& peer = nodes_[peer_index];
      if (!peer.input.is_up || node.is_cut_off || peer.is_cut_off) continue;
      // The peers of a paused node report it too, but it does not report them.
      const bool is_end_silent =
          node.reason == AvoidanceReason::kSilent || peer.reason == AvoidanceReason::kSilent;
      if (is_end_silent && std::ranges::count(peer.unreachable_peers, index) == 0) continue;
      node.first_report_time = std::max(start_time, peer.down_time);
      if (std::min(node.peer_report_time, peer.peer_report_time) <
          *node.first_report_time + kPeerConnectionTime)
        continue;
      Node& end = node.reason != AvoidanceReason::kNone ? node : peer;
      end.is_cut_off = end.reason != AvoidanceReason::kNone;
    }
  }
}

std::vector<FailureDetector::Probe> FailureDetector::update_nodes(std::span<const NodeInput> inputs,
                                                                  double now,
                                                                  double probe_interval) {
  nodes_.resize(inputs.size());
  const auto get_pending_time = [&](const Node& node) {
    return node.is_probe_pending ? now - *node.last_probe_time : 0;
  };
  std::vector<double> delays;
  double last_up_time = 0;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    if (!inputs[index].is_up || !node.input.is_up ||
        inputs[index].generation != node.input.generation) {
      node = {};
      node.down_time = now;
    }
    node.input = inputs[index];
    if (!node.input.is_up) continue;
    delays.push_back(std::max(node.round_trip_time, get_pending_time(node)));
    last_up_time = std::max(last_up_time, node.down_time);
  }
  median_round_trip_time_ = find_lower_median(std::move(delays));
  delay_factor_ = is_cluster_disk_bound() ? kDiskBoundDelayFactor : 1;
  update_noise_factor(now);
  update_quarantines(now);

  const double silent_time = noise_factor_ * std::max(delay_factor_ * kMinSilentTime,
                                                      kSilentFactor * median_round_trip_time_);
  std::vector<AvoidanceReason> reasons;
  for (const Node& node : nodes_) {
    reasons.push_back(get_pending_time(node) > silent_time ? AvoidanceReason::kSilent
                                                           : node.quarantine_reason);
  }
  avoid_partitioned_nodes(reasons);

  std::vector<Probe> probes;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    set_reason(node, reasons[index], now);
    if (!node.input.is_up || node.is_probe_pending ||
        (node.last_probe_time >= last_up_time && now < *node.last_probe_time + probe_interval)) {
      continue;
    }
    node.is_probe_pending = true;
    node.is_probe_padded =
        node.quarantine_reason == AvoidanceReason::kSlowNetwork && now >= node.quarantine_end;
    const auto node_index = static_cast<NodeIndex>(index);
    probes.push_back({node_index,
                      {std::string(node.is_probe_padded ? kPaddingBytes : 0, 0),
                       list_reporting_peers(node_index)}});
    node.last_probe_time = now;
  }
  detect_avoided_link_ends(now);
  return probes;
}

}  // namespace mpp
