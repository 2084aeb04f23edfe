#pragma once

#include <bitset>
#include <optional>
#include <span>
#include <vector>

#include "engine/balance/probe_protocol.h"
#include "engine/balance/read_advice.h"

namespace mpp {

// Decides when to probe each data node, and which nodes reads should avoid. Every criterion is
// relative to the median node, so a busy or disconnected coordinator avoids none. Times are in
// seconds, on a clock that stands still while the caller's process is paused.
class FailureDetector {
 public:
  struct NodeInput {
    bool is_up = false;
    // Changes whenever a connection is lost.
    uint32_t generation = 0;
    // The node has the only replica of a shard.
    bool is_irreplaceable = false;
  };
  struct Probe {
    NodeIndex node_index = 0;
    ProbeNode request;
  };

  // Updates the avoidance reasons, and returns the probes that the caller must send now.
  std::vector<Probe> update_nodes(std::span<const NodeInput> inputs, double now,
                                  double probe_interval);
  void handle_reply(NodeIndex node_index, const ProbeNodeReply& reply, double now);

  [[nodiscard]] AvoidanceReason get_avoidance_reason(NodeIndex node_index) const {
    return nodes_[node_index].reason;
  }
  // Returns whether the node is avoided for a partition, or will be if the reports persist.
  [[nodiscard]] bool is_partition_suspected(NodeIndex node_index) const {
    return nodes_[node_index].partition_time.has_value();
  }
  // Returns whether the node is the avoided end of a broken link, whatever its avoidance reason is.
  [[nodiscard]] bool is_cut_off(NodeIndex node_index) const {
    return nodes_[node_index].is_cut_off;
  }
  [[nodiscard]] double get_round_trip_time(NodeIndex node_index) const {
    return nodes_[node_index].round_trip_time;
  }
  // Returns whether scans often wait for the disk on most nodes. A node that takes over reads then
  // has to read their data again and again.
  [[nodiscard]] bool is_cluster_disk_bound() const;

 private:
  struct Node {
    NodeInput input;
    AvoidanceReason reason = AvoidanceReason::kNone;
    // When the node was last down, and when it was last in use.
    double down_time = 0;
    double use_time = 0;
    // When an avoidance last ended soon after it began, on the same connection.
    std::optional<double> retraction_time;

    std::optional<double> last_probe_time;
    bool is_probe_pending = false;
    bool is_probe_padded = false;
    double round_trip_time = 0;
    // One bit for each of the latest probes.
    std::bitset<25> slow_probes;
    // Exponential moving averages. The second is of the replies that report waiting scans.
    double stalled_fraction = 0;
    double disk_wait_fraction = 0;
    std::vector<NodeIndex> unreachable_peers;
    // When the probe was sent whose reply had that list, and since when the node would be avoided
    // for such lists.
    double peer_report_time = 0;
    std::optional<double> partition_time;
    // It has a broken link whose ends have both had the time to connect.
    bool has_overdue_link = false;
    // Since when it reports a broken link of which no end is cut off yet.
    std::optional<double> first_report_time;
    bool is_cut_off = false;

    // A slow node looks healthy once it has no work, so it stays avoided until `quarantine_end`.
    AvoidanceReason quarantine_reason = AvoidanceReason::kNone;
    double quarantine_end = 0;
    double quarantine_duration = 0;

    void start_quarantine(AvoidanceReason new_reason, double now);
  };

  void update_quarantines(double now);
  void update_noise_factor(double now);
  void avoid_partitioned_nodes(std::vector<AvoidanceReason>& reasons);
  void detect_avoided_link_ends(double now);
  void set_reason(Node& node, AvoidanceReason reason, double now) const;
  [[nodiscard]] std::vector<NodeIndex> list_reporting_peers(NodeIndex node_index) const;

  std::vector<Node> nodes_;
  double median_round_trip_time_ = 0;
  double delay_factor_ = 1;
  // Multiplies all thresholds while many verdicts turn out to be false.
  double noise_factor_ = 1;
};

}  // namespace mpp
