#pragma once

// Detects that this coordinator's clients cannot reach its dispatcher.

#include <chrono>
#include <cstdint>

namespace mpp {

bool is_postmaster_stopping();

class DispatcherMonitor {
 public:
  // Counts a tick, and returns whether the dispatcher has had no heartbeat for mpp.peer_timeout.
  // None counts while the postmaster is paused, because no new client can reach the dispatcher.
  // Neither can one during a smart shutdown, which an idle session prolongs without a limit.
  bool check_stall(std::chrono::milliseconds tick_interval);

 private:
  uint64_t dispatcher_heartbeat_ = 0;
  std::chrono::milliseconds dispatcher_silence_{};
  std::chrono::milliseconds shutdown_duration_{};
};

}  // namespace mpp
