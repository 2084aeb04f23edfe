#include "coordinator/derived/worker/task_queue.h"

#include <algorithm>

#include "coordinator/cluster/shared/admission.h"
#include "coordinator/cluster/shared/current_shard_map.h"

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kMaxShortTaskDuration{2};
constexpr std::chrono::minutes kLongTaskTimeout{1};
// A canceled task gets a longer timeout in each attempt, so it ends eventually.
constexpr int kTimeoutPerExpectedDuration = 4;
// Advances that are requested within this time after a fold run before it.
constexpr std::chrono::seconds kMaxFoldDelay{30};
// Folds take a fifth of the time at most, except for overdue ones without load.
constexpr int kPausePerFoldDuration = 4;
// Per data node. With more pending rows, the deletions in a copy may touch all its row groups.
constexpr uint64_t kMinLargeBacklogRowCount = 20'000;
// Per data node. Under load, small changes accumulate first, and share the cost of one advance.
constexpr uint64_t kRowCountPerPriorityLevel = 100'000;
constexpr int kBuildPriority = 1;
constexpr int kAdvancePriority = 2;
// The maximum of mpp.priority.
constexpr int kMaxPriority = 100;

size_t get_index(BuilderTask task) { return static_cast<size_t>(task); }

Clock::duration get_initial_timeout(const TaskState& tasks) {
  return tasks.is_expected_long ? kLongTaskTimeout : kShortTaskTimeout;
}

class TaskQueue {
 public:
  struct Request {
    ActivityEntry* entry = nullptr;
    BuilderTask task = BuilderTask::kCount;
    // Determines the order.
    Clock::time_point due_time;
  };

  // Runs under the lock of `entries`. `node_count` must not be 0.
  TaskQueue(std::span<ActivityEntry> entries, uint64_t node_count)
      : entries_(entries), node_count_(node_count) {
    for (const auto& [key, activity] : entries_) {
      const TaskState& tasks = activity.tasks;
      const bool is_running = tasks.builder_pid != 0;
      is_under_load_ |= has_large_backlog(activity) &&
                        (tasks.request_times[get_index(BuilderTask::kAdvance)] ||
                         (is_running && tasks.running_task == BuilderTask::kAdvance));
      is_fold_paused_ |= now_ < tasks.fold_pause_end_time ||
                         (is_running && tasks.running_task == BuilderTask::kFold);
      if (!is_running) continue;
      ++(is_running_long(activity) ? long_task_count_ : short_task_count_);
    }
  }

  [[nodiscard]] int get_running_task_count() const { return short_task_count_ + long_task_count_; }

  // One short task runs at a time, and one builder is reserved for it.
  [[nodiscard]] std::optional<Request> find_runnable_request() const {
    if (get_running_task_count() >= kMaxBuilderCount) return std::nullopt;
    const bool may_be_long = long_task_count_ < kMaxBuilderCount - 1;
    return find_first_request(short_task_count_ == 0, may_be_long);
  }

  [[nodiscard]] int find_blocking_builder() const {
    // A long task does not wait for the short ones that were requested after it.
    for (const bool may_be_long : {false, true}) {
      const std::optional<Request> request = find_first_request(true, may_be_long);
      if (!request || now_ < std::max(request->due_time, request->entry->activity.retry_time) +
                                 kShortTaskTimeout)
        continue;
      const bool is_long = is_expected_long(request->entry->activity, request->task);
      if (const int pid = find_overdue_builder(is_long)) return pid;
    }
    return 0;
  }

  // Considers only the newest task, so that the work of the older ones is not lost.
  [[nodiscard]] int find_overdue_builder(bool skips_short_tasks) const {
    const DerivedActivity* newest = nullptr;
    for (const auto& [key, activity] : entries_) {
      if (activity.tasks.builder_pid != 0 && (!skips_short_tasks || is_running_long(activity)) &&
          (newest == nullptr || activity.tasks.start_time > newest->tasks.start_time))
        newest = &activity;
    }
    return newest != nullptr && now_ >= newest->tasks.start_time + get_timeout(*newest)
               ? newest->tasks.builder_pid
               : 0;
  }

  // The priority raises the share of the data nodes, and the position in the admission queue, where
  // an overload would otherwise delay each query of the task.
  [[nodiscard]] int get_priority(const DerivedActivity& activity, BuilderTask task) const {
    if (task == BuilderTask::kCount) return kMaxPriority;
    if (task == BuilderTask::kBuild) return kBuildPriority;
    const uint64_t level_count = get_node_backlog(activity) / kRowCountPerPriorityLevel;
    return static_cast<int>(std::min<uint64_t>(kAdvancePriority + level_count, kMaxPriority));
  }

  [[nodiscard]] bool is_expected_long(const DerivedActivity& activity, BuilderTask task) const {
    return task == BuilderTask::kBuild || task == BuilderTask::kFold ||
           (task == BuilderTask::kAdvance && has_large_backlog(activity)) ||
           get_expected_duration(activity, task) > kMaxShortTaskDuration;
  }

 private:
  [[nodiscard]] uint64_t get_node_backlog(const DerivedActivity& activity) const {
    return activity.pending_row_count.value_or(0) / node_count_;
  }

  [[nodiscard]] bool has_large_backlog(const DerivedActivity& activity) const {
    return get_node_backlog(activity) >= kMinLargeBacklogRowCount;
  }

  static Clock::duration get_expected_duration(const DerivedActivity& activity, BuilderTask task) {
    const Clock::duration duration = activity.failed_durations[get_index(task)];
    return task == BuilderTask::kAdvance ? std::max(duration, activity.advance_duration) : duration;
  }

  [[nodiscard]] bool is_running_long(const DerivedActivity& activity) const {
    return activity.tasks.is_expected_long ||
           now_ > activity.tasks.start_time + kMaxShortTaskDuration;
  }

  static Clock::duration get_timeout(const DerivedActivity& activity) {
    const BuilderTask task = activity.tasks.running_task;
    return std::max<Clock::duration>(
        get_initial_timeout(activity.tasks),
        kTimeoutPerExpectedDuration * get_expected_duration(activity, task));
  }

  [[nodiscard]] std::optional<Request> find_first_request(bool may_be_short,
                                                          bool may_be_long) const {
    std::optional<Request> first;
    for (ActivityEntry& entry : entries_) {
      const DerivedActivity& activity = entry.activity;
      if (activity.tasks.builder_pid != 0 || now_ < activity.retry_time) continue;
      for (size_t index = 0; index < kBuilderTaskCount; ++index) {
        const auto task = static_cast<BuilderTask>(index);
        std::optional<Clock::time_point> due_time = activity.tasks.request_times[index];
        if (!due_time || !(is_expected_long(activity, task) ? may_be_long : may_be_short)) continue;
        if (task == BuilderTask::kFold) {
          *due_time += kMaxFoldDelay;
          if (now_ < *due_time ? is_under_load_ || is_fold_paused_
                               : is_under_load_ && is_fold_paused_)
            continue;
        }
        if (!first || *due_time < first->due_time) first = {&entry, task, *due_time};
      }
    }
    return first;
  }

  const std::span<ActivityEntry> entries_;
  const uint64_t node_count_;
  const Clock::time_point now_ = Clock::now();
  int short_task_count_ = 0;
  int long_task_count_ = 0;
  // Queries wait for admission, or a large backlog for its advance.
  bool is_under_load_ = has_queued_queries();
  bool is_fold_paused_ = false;
};

void visit_task_queue(Oid database_oid, absl::FunctionRef<void(const TaskQueue&)> visit) {
  const uint64_t node_count = std::max<uint64_t>(get_node_count(), 1);
  update_activity_entries(database_oid, [&](std::span<ActivityEntry> entries) {
    visit(TaskQueue(entries, node_count));
  });
}

}  // namespace

void request_task(Oid object_oid, BuilderTask task) {
  update_derived_activity(object_oid, [&](DerivedActivity& activity) {
    TaskState& tasks = activity.tasks;
    if (tasks.builder_pid != 0 && tasks.running_task == task) return;
    std::optional<Clock::time_point>& time = tasks.request_times[get_index(task)];
    // The position of a task that has failed follows from the time of its next attempt.
    time = time.value_or(std::max(Clock::now(), activity.retry_time));
  });
}

std::optional<ClaimedTask> claim_task() {
  std::optional<ClaimedTask> claimed;
  visit_task_queue(MyDatabaseId, [&](const TaskQueue& queue) {
    const std::optional<TaskQueue::Request> request = queue.find_runnable_request();
    if (!request) return;
    auto& [key, activity] = *request->entry;
    TaskState& tasks = activity.tasks;
    tasks.request_times[get_index(request->task)].reset();
    tasks.builder_pid = MyProcPid;
    tasks.running_task = request->task;
    tasks.is_expected_long = queue.is_expected_long(activity, request->task);
    tasks.start_time = Clock::now();
    tasks.retained_kilobytes.reset();
    claimed = {key.second, request->task, queue.get_priority(activity, request->task)};
  });
  return claimed;
}

void release_task(bool has_succeeded) {
  update_activity_entries(MyDatabaseId, [&](std::span<ActivityEntry> entries) {
    for (auto& [key, activity] : entries) {
      TaskState& tasks = activity.tasks;
      if (tasks.builder_pid != MyProcPid) continue;
      tasks.builder_pid = 0;
      if (tasks.running_task == BuilderTask::kFold) {
        tasks.fold_pause_end_time =
            Clock::now() + kPausePerFoldDuration * (Clock::now() - tasks.start_time);
      }
      Clock::duration& duration = activity.failed_durations[get_index(tasks.running_task)];
      duration =
          has_succeeded ? Clock::duration() : std::max(duration, Clock::now() - tasks.start_time);
    }
  });
}

bool is_task_slow(const TaskState& tasks) {
  return tasks.builder_pid != 0 && Clock::now() >= tasks.start_time + get_initial_timeout(tasks);
}

TaskQueueStatus inspect_task_queue(Oid database_oid) {
  TaskQueueStatus status;
  visit_task_queue(database_oid, [&](const TaskQueue& queue) {
    status.has_runnable_task = queue.find_runnable_request().has_value();
    status.running_task_count = queue.get_running_task_count();
    if (!status.has_runnable_task) status.overdue_builder_pid = queue.find_blocking_builder();
  });
  return status;
}

int find_newest_overdue_builder() {
  int pid = 0;
  visit_task_queue(InvalidOid, [&](const TaskQueue& queue) {
    pid = queue.find_overdue_builder(/*skips_short_tasks=*/false);
  });
  return pid;
}

}  // namespace mpp
