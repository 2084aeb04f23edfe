#pragma once

#include <asio/steady_timer.hpp>

#include "coordinator/cluster/dispatcher/session_router.h"
#include "engine/balance/failure_detector.h"
#include "engine/balance/read_balancer.h"

namespace mpp {

// Probes the data nodes, and publishes in ReadRouting what FailureDetector and ReadBalancer
// conclude from the replies. Runs on the dispatcher's network thread.
class NodeProber {
 public:
  NodeProber(TcpMesh& mesh, SessionRouter& router);

  void handle_reply(NodeIndex node_index, const ProbeNodeReply& reply);

 private:
  // Returns the time in seconds, without the periods in which this process did not run.
  double advance_clock();
  [[nodiscard]] double choose_probe_interval(double now);
  void schedule_tick();
  // Returns whether the set of usable nodes has changed.
  bool detect_failures(double now);
  void balance_reads(const std::shared_ptr<const ShardMap>& map);

  TcpMesh& mesh_;
  SessionRouter& router_;
  asio::steady_timer timer_;
  FailureDetector detector_;
  ReadBalancer balancer_;
  std::vector<FailureDetector::NodeInput> inputs_;
  // The nodes that have answered since ReadRouting::probe_round_count last increased.
  std::bitset<kMaxNodeCount> answered_nodes_;
  std::vector<bool> usable_nodes_;

  std::chrono::steady_clock::time_point clock_update_time_;
  double clock_seconds_ = 0;
  double next_balance_time_ = 0;
  uint32_t seen_read_count_ = 0;
  double last_read_time_ = 0;
};

}  // namespace mpp
