#pragma once

#include <string>

#include "coordinator/failover/replay_check.h"

namespace mpp {

// Asks all data nodes whether the partner has continued alone. It is for a server with a confirmed
// disk that has won only with restarted voters, and so cannot trust that confirmation.
class MissedElectionCheck {
 public:
  // See CoordinatorFailoverEnvironment::poll_node_acceptance(). `disk_progress` is that of a
  // standby, and nullopt for a coordinator.
  bool poll_acceptance(std::optional<CommitProgress> disk_progress);
  // Discards the replies unless this tick has polled them.
  void end_tick();

 private:
  void log_missing_nodes(ReplayedCluster::Replies replies);

  std::optional<ReplayCheck> check_;
  bool is_polled_ = false;
  std::string logged_nodes_;
};

}  // namespace mpp
