#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "execution/runtime/job_queue.h"

namespace mpp {

// The executor threads of a data node. They run jobs in time slices, in the order of a JobQueue.
// Thread-safe.
class ExecutorPool {
 public:
  using Job = JobQueue::Job;

  explicit ExecutorPool(size_t thread_count);
  ~ExecutorPool() { stop(); }

  // Makes a thread call job->run(), unless a call is already queued. An urgent job goes first.
  void schedule(const std::shared_ptr<Job>& job, bool is_urgent);
  // Joins the threads after their current time slices, and drops the queued and all later jobs.
  void stop();
  // Sums over all threads since the start.
  struct WorkTimes {
    // The time in which a thread had a job.
    std::chrono::nanoseconds busy_time{};
    std::chrono::nanoseconds processor_time{};
  };
  [[nodiscard]] WorkTimes get_work_times();
  // Returns the share of the last few seconds in which the threads had no job.
  [[nodiscard]] double get_idle_fraction();

 private:
  void run_jobs();
  // Requires mutex_.
  void update_idle_fraction(TaskClock::time_point now);

  std::mutex mutex_;
  std::condition_variable queue_changed_;
  JobQueue queue_;
  bool is_stopped_ = false;
  const size_t thread_count_;
  size_t busy_thread_count_ = 0;
  std::chrono::nanoseconds busy_time_{};
  // An exponential moving average up to update_time_.
  double idle_fraction_ = 1;
  TaskClock::time_point update_time_ = TaskClock::now();
  std::vector<std::thread> threads_;
};

}  // namespace mpp
