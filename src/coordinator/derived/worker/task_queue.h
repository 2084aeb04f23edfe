#pragma once

// The requested and running tasks of each database, in the shared memory of derived_activity.h.
// README.md gives the order and the timeouts. Functions do not throw.

#include <chrono>
#include <optional>

#include "coordinator/derived_catalog/derived_activity.h"

namespace mpp {

// For each database.
inline constexpr int kMaxBuilderCount = 4;
// How long a task that was expected to be short may keep another one waiting.
inline constexpr std::chrono::seconds kShortTaskTimeout{10};

// A repeated request keeps its position in the queue.
void request_task(Oid object_oid, BuilderTask task);

struct ClaimedTask {
  Oid object_oid = InvalidOid;
  BuilderTask task = BuilderTask::kCount;
  // The value for mpp.priority.
  int priority = 0;
};

// Assigns the next runnable task of the current database to this process.
std::optional<ClaimedTask> claim_task();
// Ends the task of this process, if it has one.
void release_task(bool has_succeeded);

// Returns whether a task is running, and has exceeded the timeout of a first attempt.
bool is_task_slow(const TaskState& tasks);

struct TaskQueueStatus {
  bool has_runnable_task = false;
  int running_task_count = 0;
  // The process whose task has exceeded its timeout and keeps another one waiting, or 0.
  int overdue_builder_pid = 0;
};

TaskQueueStatus inspect_task_queue(Oid database_oid);
// Returns the process of the cluster's newest task if that has exceeded its timeout, or else 0.
int find_newest_overdue_builder();

}  // namespace mpp
