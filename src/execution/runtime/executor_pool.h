#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <map>
#include <memory>
#include <thread>

#include "common/mutex.h"
#include "execution/runtime/job_queue.h"
#include "execution/time_slice.h"
#include "network/send_delay.h"

namespace mpp {

// Returns whether `deadline` has passed, or a short job that waits for a thread preempts the job of
// the calling thread.
bool has_time_slice_ended(TaskClock::time_point deadline);

// The executor threads of a data node. They run jobs in time slices, in the order of a JobQueue. At
// most `thread_count` threads run jobs at a time. A thread that is suspended inside a job (see
// time_slice.h) does not count, and a spare thread runs other jobs meanwhile. Thread-safe.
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
    // The sum of the times for which jobs waited in the queue.
    std::chrono::nanoseconds queued_time{};
  };
  [[nodiscard]] WorkTimes get_work_times();
  // Its delay grows with the number of queued jobs, and is zero if there is none.
  [[nodiscard]] SendDelay& get_send_delay() { return send_delay_; }

 private:
  friend class BlockingScope;
  friend size_t get_pool_thread_count();
  friend size_t count_available_threads(size_t task_count);
  friend bool has_time_slice_ended(TaskClock::time_point deadline);
  friend void yield_time_slice();

  struct Worker {
    ExecutorPool& pool;
    std::thread thread;
    std::shared_ptr<Job> job;
    // The job has been charged for the time before this.
    TaskClock::time_point slice_start;
    std::condition_variable resumed;
    bool is_resumed = false;
  };
  using Lock = MutexLock;

  void run_jobs(std::list<Worker>::iterator worker);
  void start_worker() MPP_REQUIRES(mutex_);
  // These two release `lock` temporarily, which the analysis cannot relate to a member.
  void run_next_job(Worker& worker, Lock& lock) MPP_REQUIRES(mutex_) ABSL_NO_THREAD_SAFETY_ANALYSIS;
  void update_send_delay(Lock& lock) MPP_REQUIRES(mutex_) ABSL_NO_THREAD_SAFETY_ANALYSIS;
  void end_time_slice(Worker& worker) MPP_REQUIRES(mutex_);
  void suspend_worker(Worker& worker) MPP_REQUIRES(mutex_);
  void wait_for_turn(Worker& worker, Lock& lock) MPP_REQUIRES(mutex_);
  void update_work_times(TaskClock::time_point now) MPP_REQUIRES(mutex_);
  void update_time_slice() MPP_REQUIRES(mutex_);

  // Set while the thread runs a job.
  static constinit thread_local Worker* current_worker_;

  Mutex mutex_;
  std::condition_variable queue_changed_;
  JobQueue queue_ ABSL_GUARDED_BY(mutex_);
  SendDelay send_delay_;
  // Applies to the time slices that have begun, too. Written under `mutex_`.
  std::atomic<TaskClock::duration> time_slice_ = JobQueue::kMaxTimeSlice;
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
  const size_t thread_count_;
  size_t busy_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // The number of jobs with a positive Job::thread_count_.
  size_t running_job_count_ ABSL_GUARDED_BY(mutex_) = 0;
  WorkTimes work_times_ ABSL_GUARDED_BY(mutex_);
  TaskClock::time_point update_time_ ABSL_GUARDED_BY(mutex_) = TaskClock::now();
  std::list<Worker> workers_ ABSL_GUARDED_BY(mutex_);
  size_t suspended_worker_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // The suspended workers that are ready to continue. Their jobs are in queue_.
  std::multimap<const Job*, Worker*> waiting_workers_ ABSL_GUARDED_BY(mutex_);
  // The spare thread that exited last. It joins its predecessor.
  std::thread exited_thread_;
};

}  // namespace mpp
