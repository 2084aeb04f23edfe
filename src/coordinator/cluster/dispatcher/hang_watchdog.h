#pragma once

// Closes the client connections of sessions that a hanging disk blocks. Such a session cannot act
// on a signal or a timeout, so the dispatcher shuts down its socket.

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <map>

namespace mpp {

// Called from _PG_init.
void initialize_hang_watchdog();

class HangWatchdog {
 public:
  // For the dispatcher's network thread, after `elapsed` has passed. It accesses no disk. Time is
  // counted in calls, so that a pause of the whole server ends no session.
  void run_tick(std::chrono::milliseconds elapsed);

 private:
  struct Sample {
    uint32_t wait_event = 0;
    std::chrono::nanoseconds processor_time{};
    // The consecutive earlier samples since which the process has not run.
    int waiting_count = 0;
    // Those of them that found it in an uninterruptible system call.
    int blocked_count = 0;
  };

  void take_samples();

  std::chrono::milliseconds time_since_sample_{};
  // By process id.
  std::map<pid_t, Sample> samples_;
};

}  // namespace mpp
