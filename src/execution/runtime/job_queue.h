#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <optional>

#include "execution/runtime/pipeline_task.h"

namespace mpp {

// The order in which a data node runs its ready queries. A job's level follows from its expected
// run time, or the time that it has used if that is more. There are three levels for short jobs,
// one for medium and one for long ones. They share the threads by weight, so none starves, and a
// short job never queues behind one that is many times longer.
//
// Short and medium jobs run oldest first. All nodes then work on the same queries, which end sooner
// than if they took turns. A job that approaches the long level is gradually treated as younger, so
// that several very long queries do not delay the others one after another. Long jobs run
// round-robin.
//
// Each priority has its own levels, whose weights double from one priority to the next.
//
// Not thread-safe.
class JobQueue {
 public:
  static constexpr int kMaxPriority = 4;
  // Long enough to amortize reloading the caches after a switch between queries; see
  // journal/main-job-on-shards.md.
  static constexpr TaskClock::duration kMaxTimeSlice = std::chrono::milliseconds(16);

  class Job;
  using Jobs = std::multimap<TaskClock::time_point, std::shared_ptr<Job>>;

  class Job {
   public:
    // `expected_time` is the sum over all threads.
    explicit Job(int priority = 0, TaskClock::duration expected_time = {})
        : priority_(std::clamp(priority, -kMaxPriority, kMaxPriority)),
          expected_time_(expected_time) {}
    virtual ~Job() = default;
    // Works until has_time_slice_ended(deadline), and returns whether more work is ready. Must not
    // throw. Runs on several threads at once if the job is scheduled while it runs.
    virtual bool run(TaskClock::time_point deadline) = 0;
    // Needs the same synchronization as the JobQueue.
    [[nodiscard]] bool is_queued() const { return position_.has_value(); }

   private:
    friend class ExecutorPool;
    friend class JobQueue;
    const int priority_;
    const TaskClock::duration expected_time_;
    const TaskClock::time_point start_time_ = TaskClock::now();
    // The job's run time so far, divided by the thread count.
    TaskClock::duration used_time_{};
    // The threads that are inside run(), including suspended ones.
    size_t thread_count_ = 0;
    // While the job is queued: its level's index, and its entry there.
    std::optional<std::pair<size_t, Jobs::iterator>> position_;
  };

  explicit JobQueue(size_t thread_count) : thread_count_(thread_count) {}

  // An urgent job goes first. Returns false if the job was already queued.
  bool push_job(std::shared_ptr<Job> job, bool is_urgent, TaskClock::time_point now);
  // Precondition: the queue is not empty.
  std::shared_ptr<Job> pop_job();
  void add_run_time(Job& job, TaskClock::duration run_time);
  [[nodiscard]] bool is_empty() const { return job_count_ == 0; }
  [[nodiscard]] size_t get_job_count() const { return job_count_; }
  // Returns how long a running job may keep its thread from the queued ones: the maximum run time
  // of one of the two shortest levels while it has a job, and otherwise kMaxTimeSlice.
  [[nodiscard]] TaskClock::duration get_time_slice() const;

 private:
  static constexpr size_t kLevelsPerPriority = 5;

  struct Level {
    Jobs jobs;
    // The run time of the level's jobs, divided by its weight. The level with the lowest value runs
    // next.
    TaskClock::duration virtual_time{};
  };

  [[nodiscard]] size_t get_level_index(const Job& job) const;

  size_t thread_count_;
  // By descending priority.
  std::array<Level, kLevelsPerPriority * (2 * kMaxPriority + 1)> levels_;
  size_t job_count_ = 0;
  // The virtual time of the level that was chosen last.
  TaskClock::duration virtual_time_{};
};

}  // namespace mpp
