#pragma once

#include <chrono>
#include <vector>

#include "coordinator/cluster/dispatcher/node_supervisor.h"
#include "coordinator/cluster/dispatcher/snapshot_publisher.h"

namespace mpp {

// Settles the transactions that nodes report as undecided, from pg_xact, and sends the nodes the
// live snapshots. Runs on the dispatcher's main thread, outside a transaction.
class Resolver {
 public:
  Resolver(NodeSupervisor& supervisor, std::chrono::milliseconds peer_timeout);

  // Does the work that is due, and returns the time until more is. Throws Error or PostgresError.
  std::chrono::milliseconds run_due_work(std::span<const NodeMessage> messages);

 private:
  struct Node {
    // The request id of the latest SynchronizeNode; 0 once it is answered.
    uint64_t request_id = 0;
    std::optional<uint32_t> request_generation;
    std::chrono::steady_clock::time_point request_time;
    // How long that request has been unanswered. It is the sum of the round intervals rather than a
    // difference of clock times, so that a pause of the dispatcher does not count against the node.
    std::chrono::milliseconds unanswered_time{};
    // The node refuses late writes and votes of the transactions below this id.
    Gxid request_floor_gxid = kInvalidGxid;
    Gxid oldest_unsettled_gxid = kInvalidGxid;
    // The password verifier that was last sent to the node.
    std::optional<std::string> superuser_password;
  };

  void synchronize_node(NodeIndex node_index, bool is_round_due);
  void handle_message(const NodeMessage& message);
  void settle_transactions(NodeIndex node_index, std::span<const UndecidedTransaction> undecided);
  void advance_oldest_unsettled_gxid();

  NodeSupervisor& supervisor_;
  const std::chrono::milliseconds flush_timeout_;
  SnapshotPublisher publisher_;
  LiveSnapshots live_snapshots_;
  // Absent until it has been read.
  std::optional<std::string> superuser_password_;
  std::vector<Node> nodes_;
  std::chrono::milliseconds round_interval_{};
  std::chrono::steady_clock::time_point next_round_time_;
};

}  // namespace mpp
