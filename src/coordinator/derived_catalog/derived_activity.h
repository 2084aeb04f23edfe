#pragma once

// Counters of the derived tables of the current database, in shared memory. They are lost at a
// restart, are not transactional, and affect only costs and schedules. Functions do not throw.

#include <absl/functional/function_ref.h>

#include <array>
#include <chrono>
#include <optional>
#include <span>

#include "postgres/server.h"

namespace mpp {

enum class BuilderTask : uint8_t {
  // Asks the data nodes for the number of pending rows.
  kCount,
  kAdvance,
  // Advances the table instead if it has become usable.
  kBuild,
  kFold,
  // Drops the storage tables that builds have replaced.
  kCleanup,
};
inline constexpr size_t kBuilderTaskCount = 5;

// An entry of the queue in worker/task_queue.h.
struct TaskState {
  // The pause after the last fold applies to all folds of the database.
  std::chrono::steady_clock::time_point fold_pause_end_time;
  // By BuilderTask.
  std::array<std::optional<std::chrono::steady_clock::time_point>, kBuilderTaskCount> request_times;
  // The following fields apply unless this is 0.
  int builder_pid = 0;
  BuilderTask running_task = BuilderTask::kCount;
  bool is_expected_long = false;
  std::chrono::steady_clock::time_point start_time;
  // Per data node, if the scheduler has canceled the task because of mpp.view_retention_limit.
  std::optional<uint64_t> retained_kilobytes;
};

// Relates PostgreSQL's statistics of the changed source rows to one base.
struct ChangeBaseline {
  int64_t base_time = 0;
  int64_t change_count = 0;
};

struct DerivedActivity {
  uint64_t use_count = 0;
  // The inserted and deleted source rows since the base: `change_count`, less that of `baseline`.
  // It keeps its value while the base has no baseline.
  std::optional<uint64_t> pending_row_count;
  int64_t change_count = 0;
  std::optional<ChangeBaseline> baseline;
  // LauncherState::commit_count before the base was taken, if a worker has taken it.
  std::optional<uint64_t> absorbed_commit_count;
  // The rows that advances have appended to a view since its last fold.
  uint64_t unfolded_row_count = 0;
  TaskState tasks;
  // Of a worker's last advance.
  std::chrono::steady_clock::duration advance_duration{};
  // Of the longest task that has failed or was canceled since that kind of task last succeeded.
  std::array<std::chrono::steady_clock::duration, kBuilderTaskCount> failed_durations{};
  // Since the last advance or build. No worker starts a task before `retry_time`.
  int failure_count = 0;
  std::chrono::steady_clock::time_point retry_time;
  // Since the last advance or build, a query has restarted because of the pending rows.
  bool is_advance_requested = false;
};

struct ActivityEntry {
  // The oids of the database and of the object.
  std::pair<Oid, Oid> key;
  DerivedActivity activity;
};

DerivedActivity get_derived_activity(Oid object_oid);
// `update` runs under a lock, and must not throw. It is skipped if all entries are in use.
void update_derived_activity(Oid object_oid, absl::FunctionRef<void(DerivedActivity&)> update);
void record_derived_table_use(Oid object_oid);
void request_advance(Oid object_oid);

// `update` runs under a lock, and must not throw. InvalidOid selects all databases.
void update_activity_entries(Oid database_oid,
                             absl::FunctionRef<void(std::span<ActivityEntry>)> update);
// Visits the entries of all databases. `is_obsolete` runs under a lock, and must not throw.
void remove_derived_activity(absl::FunctionRef<bool(Oid database_oid, Oid object_oid)> is_obsolete);

// Called from _PG_init.
void initialize_derived_activity();

}  // namespace mpp
