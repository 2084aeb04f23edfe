#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "execution/runtime/pipeline_task.h"

namespace mpp {

// The executor threads of a data node. They run jobs in time slices, earliest deadline first. A
// job's deadline is the time at which it became ready plus the run time that it has used, up to a
// limit, so short queries overtake long ones and none starves. Thread-safe.
class ExecutorPool {
 public:
  class Job {
   public:
    virtual ~Job() = default;
    // Works until `deadline`, and returns whether more work is ready. Must not throw. Runs on
    // several threads at once if the job is scheduled while it runs.
    virtual bool run(TaskClock::time_point deadline) = 0;

   private:
    friend class ExecutorPool;
    // Both are guarded by the pool's mutex.
    TaskClock::duration used_time_{};
    std::optional<std::multimap<TaskClock::time_point, std::shared_ptr<Job>>::iterator> position_;
  };

  explicit ExecutorPool(size_t thread_count);
  ~ExecutorPool() { stop(); }

  // Makes a thread call job->run(), unless a call is already queued. An urgent job goes first.
  void schedule(std::shared_ptr<Job> job, bool is_urgent);
  // Joins the threads after their current time slices, and drops the queued and all later jobs.
  void stop();
  // Returns the share of the last few seconds in which the threads had no job.
  [[nodiscard]] double get_idle_fraction();

 private:
  void enqueue(std::shared_ptr<Job> job, bool is_urgent);
  void run_jobs();
  // Requires mutex_.
  void update_idle_fraction(TaskClock::time_point now);

  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::multimap<TaskClock::time_point, std::shared_ptr<Job>> queue_;
  bool is_stopped_ = false;
  const size_t thread_count_;
  size_t busy_thread_count_ = 0;
  // An exponential moving average up to update_time_.
  double idle_fraction_ = 1;
  TaskClock::time_point update_time_ = TaskClock::now();
  std::vector<std::thread> threads_;
};

}  // namespace mpp
