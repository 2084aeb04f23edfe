#pragma once

#include <map>

#include "coordinator/cluster/dispatcher/position_request.h"

namespace mpp {

// Chooses the witnesses, and replaces those that are lost or drained. ../README.md lists the steps.
// Runs on the dispatcher's main thread, outside a transaction.
class WitnessControl {
 public:
  // Precondition: the stored witnesses are published as inactive.
  explicit WitnessControl(NodeSupervisor& supervisor);

  // Returns false if the message is not meant for this object.
  bool handle_message(const NodeMessage& message) {
    return request_ && request_->handle_message(message);
  }
  // Throws Error or PostgresError.
  void run_step();

 private:
  // The generation of the connection to each witness. A node that has reconnected may have lost its
  // positions with its disk, so it counts as another witness.
  using Generations = std::map<NodeIndex, std::optional<uint32_t>>;

  void start_change_if_needed();
  void continue_change();

  NodeSupervisor& supervisor_;
  // The witnesses that the layout's file names.
  Generations stored_witnesses_;
  // The end of their record in the WAL, or 0 if no change is in progress.
  uint64_t position_ = 0;
  std::optional<PositionRequest> request_;
  std::chrono::steady_clock::time_point next_check_time_;
};

}  // namespace mpp
