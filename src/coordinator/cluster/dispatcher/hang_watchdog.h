#pragma once

// Closes the client connections of sessions that a hanging disk blocks. Such a session cannot act
// on a signal or a timeout, so the dispatcher, or a standby's succession worker, shuts down its
// socket.

#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>
#include <thread>

namespace mpp {

// Called from _PG_init.
void initialize_hang_watchdog();

class HangWatchdog {
 public:
  // Call after `elapsed` has passed. It accesses no disk. Time is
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

// Runs a HangWatchdog while it exists, for a process whose own threads may wait for the disk.
class HangWatchdogThread {
 public:
  HangWatchdogThread();
  ~HangWatchdogThread();

 private:
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace mpp
