// The worker that decides when the derived tables of one database are maintained; see README.md.

#include <csignal>
#include <map>

#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/view_rows.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "coordinator/cluster/shared/write_horizons.h"
#include "coordinator/derived/worker/maintenance_tasks.h"
#include "coordinator/derived/worker/task_queue.h"
#include "coordinator/derived/worker/worker_process.h"
#include "coordinator/derived_catalog/derived_activity.h"
#include "coordinator/derived_catalog/derived_catalog.h"
#include "coordinator/derived_catalog/source_members.h"
#include "coordinator/derived_catalog/state_rows.h"
#include "coordinator/derived_catalog/worker_requests.h"
#include "coordinator/query/binder/table_statistics.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "storage/proc.h"
#include "storage/procarray.h"
#include "utils/timestamp.h"
}

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

// The advances of a table with few pending rows take at most a tenth of the time.
constexpr int kIntervalPerAdvanceDuration = 10;
// The search for fragmented ranges reads the whole view.
constexpr double kMaxSearchedRowsPerUnfoldedRow = 50;
constexpr std::chrono::seconds kCleanupInterval{1};
// An advance that takes this many intervals, and times its previous duration, is no longer expected
// to release its base.
constexpr int kMaxIntervalsPerAdvance = 100;

int64_t get_advance_row_count() {
  return int64_t{get_maintenance_settings().advance_row_count} * get_node_count();
}

Clock::duration get_advance_interval() {
  return std::chrono::milliseconds(get_maintenance_settings().advance_interval_milliseconds);
}

Clock::duration get_base_age(const DerivedTable& table) {
  // The system's clock may have been set back.
  return std::chrono::microseconds(std::abs(GetCurrentTimestamp() - table.base_time));
}

bool is_advance_due(const DerivedTable& table, const DerivedActivity& activity) {
  const Clock::duration age = get_base_age(table);
  return std::cmp_greater_equal(activity.pending_row_count.value_or(0), get_advance_row_count()) ||
         (activity.is_advance_requested && age >= activity.advance_duration) ||
         age >= std::max(get_advance_interval(),
                         activity.advance_duration * kIntervalPerAdvanceDuration);
}

// Returns the kilobytes that `snapshot` retains per data node, if they exceed the limit.
std::optional<uint64_t> measure_excess_retention(const DistributedSnapshot& snapshot) {
  const uint64_t kilobytes = measure_retained_bytes(snapshot) / get_node_count() / 1024;
  return std::cmp_greater(kilobytes, get_maintenance_settings().retention_limit_kilobytes)
             ? std::optional(kilobytes)
             : std::nullopt;
}

// Returns the snapshots whose old row versions the running task of `table` keeps from cleanup.
std::vector<DistributedSnapshot> list_task_snapshots(const DerivedTable& table,
                                                     const DerivedActivity& activity) {
  std::vector<DistributedSnapshot> snapshots;
  const TaskState& tasks = activity.tasks;
  const PGPROC* builder = call_postgres([&] { return BackendPidGetProc(tasks.builder_pid); });
  if (const auto session =
          builder ? read_session_snapshots(GetNumberFromPGProc(builder)) : std::nullopt) {
    for (const auto& ids : session->snapshots) snapshots.push_back(widen_snapshot_ids(ids));
  }
  if (table.is_valid && tasks.running_task == BuilderTask::kAdvance &&
      Clock::now() >
          tasks.start_time +
              kMaxIntervalsPerAdvance * std::max(get_advance_interval(), activity.advance_duration))
    snapshots.push_back(table.base);
  return snapshots;
}

// An expression may run without end. The failure suspends the table, so that its base is limited
// too.
void cancel_retaining_task(const DerivedTable& table) {
  const DerivedActivity measured = get_derived_activity(table.object_oid);
  if (!is_task_slow(measured.tasks)) return;
  for (const DistributedSnapshot& snapshot : list_task_snapshots(table, measured)) {
    const std::optional<uint64_t> kilobytes = measure_excess_retention(snapshot);
    if (!kilobytes) continue;
    return update_derived_activity(table.object_oid, [&](DerivedActivity& activity) {
      TaskState& tasks = activity.tasks;
      if (tasks.builder_pid == 0 || tasks.start_time != measured.tasks.start_time) return;
      tasks.retained_kilobytes = kilobytes;
      kill(tasks.builder_pid, SIGINT);
    });
  }
}

bool is_fold_due(const DerivedTable& table, const DerivedActivity& activity) {
  return std::cmp_greater_equal(activity.unfolded_row_count, get_advance_row_count()) &&
         static_cast<double>(activity.unfolded_row_count) * kMaxSearchedRowsPerUnfoldedRow >=
             estimate_table_rows(OpenRelation(table.storage_oid).get());
}

class TableSchedule {
 public:
  explicit TableSchedule(Oid object_oid) : object_oid_(object_oid) {}

  void run_due_tasks() {
    // Each of these commits is visible to the snapshots below.
    const uint64_t commit_count = get_launcher_state().commit_count;
    if (commit_count != cleaned_commit_count_ && Clock::now() >= cleanup_time_ + kCleanupInterval) {
      cleanup_time_ = Clock::now();
      run_maintenance_task("clean", object_oid_, [&] {
        if (!request_cleanup()) cleaned_commit_count_ = commit_count;
      });
    }
    // This precedes the snapshot, which therefore sees the result of each task that has ended.
    const DerivedActivity activity = get_derived_activity(object_oid_);
    const bool is_current = commit_count == activity.absorbed_commit_count;
    // An accepted data loss changes the sources without a commit.
    if (is_current && activity.unfolded_row_count == checked_unfolded_row_count_ &&
        get_shard_map()->fence_gxid == checked_fence_gxid_)
      return;
    if (Clock::now() >= retention_check_time_ + get_advance_interval()) {
      retention_check_time_ = Clock::now();
      run_maintenance_task("limit", object_oid_, [&] { enforce_retention_limit(); });
    }
    run_maintenance_task("schedule", object_oid_, [&] { request_due_tasks(activity, is_current); });
  }

 private:
  // `is_current` is true if the base sees all commits.
  void request_due_tasks(DerivedActivity activity, bool is_current) {
    checked_unfolded_row_count_.reset();
    const std::optional<DerivedTable> table = find_derived_table(object_oid_, GetActiveSnapshot());
    if (!table || !try_lock_sources(*table)) return;
    checked_fence_gxid_ = get_shard_map()->fence_gxid;
    const bool is_idle = activity.tasks.builder_pid == 0;
    const bool may_start = is_idle && get_maintenance_settings().is_enabled;
    if (const auto reason = find_unusable_reason(*table, GetActiveSnapshot())) {
      // Until all servers are upgraded, a build would leave the table unusable.
      if (may_start && reason->needs_rebuild && can_build_trusted_rows())
        request_task(object_oid_, BuilderTask::kBuild);
      return;
    }
    activity.pending_row_count = update_pending_rows(*table);
    if (!activity.pending_row_count) {
      if (is_idle) request_task(object_oid_, BuilderTask::kCount);
      return;
    }
    if (!may_start) return;
    if (!is_current && is_advance_due(*table, activity))
      request_task(object_oid_, BuilderTask::kAdvance);
    if (is_fold_due(*table, activity)) return request_task(object_oid_, BuilderTask::kFold);
    checked_unfolded_row_count_ = activity.unfolded_row_count;
  }

  // Returns nullopt if no worker has set or counted the base, or if the statistics were reset.
  [[nodiscard]] std::optional<uint64_t> update_pending_rows(const DerivedTable& table) const {
    const int64_t change_count = read_change_statistics(table);
    std::optional<uint64_t> row_count;
    update_derived_activity(object_oid_, [&](DerivedActivity& activity) {
      if (change_count < std::exchange(activity.change_count, change_count))
        activity.baseline.reset();
      if (!activity.baseline || activity.baseline->base_time != table.base_time) return;
      estimate_pending_rows(activity);
      row_count = activity.pending_row_count;
    });
    return row_count;
  }

  // Returns whether a cleanup is needed.
  [[nodiscard]] bool request_cleanup() const {
    if (!has_obsolete_storage_table(object_oid_)) return false;
    request_task(object_oid_, BuilderTask::kCleanup);
    return true;
  }

  void enforce_retention_limit() const {
    const std::optional<DerivedTable> table = find_derived_table(object_oid_, GetActiveSnapshot());
    if (get_maintenance_settings().retention_limit_kilobytes < 0 || !table) return;
    cancel_retaining_task(*table);
    if (!table->is_valid || !try_lock_sources(*table)) return;
    // The next advance releases the versions, which costs less than a build.
    if (get_maintenance_settings().is_enabled && table->last_error.empty() &&
        !find_unusable_reason(*table, GetActiveSnapshot()))
      return;
    const std::optional<uint64_t> kilobytes = measure_excess_retention(table->base);
    if (!kilobytes) return;
    const std::optional<DerivedTable> latest = try_lock_derived_table(object_oid_);
    if (!latest || latest->base_time != table->base_time) return;
    invalidate_derived_table(object_oid_, describe_exceeded_retention("its base", *kilobytes));
  }

  const Oid object_oid_;
  // LauncherState::commit_count before the last search that has found no obsolete storage table.
  std::optional<uint64_t> cleaned_commit_count_;
  Clock::time_point cleanup_time_;
  // The value for which the last pass has found that no fold is due.
  std::optional<uint64_t> checked_unfolded_row_count_;
  Gxid checked_fence_gxid_ = kInvalidGxid;
  Clock::time_point retention_check_time_;
};

void run_scheduler() {
  const Clock::time_point start_time = Clock::now();
  // The first call since the server's start fixes the initial horizon. The bases of the first
  // advances must be above it, because no later ones follow without a commit.
  get_write_horizon(0);
  std::map<Oid, TableSchedule> schedules;
  // The first listing has requested a successor; see note_derived_tables_exist().
  while (!must_release_worker_slot(start_time)) {
    if (const std::optional<std::vector<Oid>> object_oids = try_list_derived_oids()) {
      const auto is_dropped = [&](Oid oid) {
        return !std::ranges::binary_search(*object_oids, oid);
      };
      std::erase_if(schedules, [&](const auto& entry) { return is_dropped(entry.first); });
      remove_derived_activity([&](Oid database_oid, Oid object_oid) {
        return database_oid == MyDatabaseId && is_dropped(object_oid);
      });
      if (object_oids->empty()) return;
      for (const Oid object_oid : *object_oids)
        schedules.try_emplace(object_oid, object_oid).first->second.run_due_tasks();
    }
    sleep_in_worker(kMaintenancePollInterval);
  }
}

}  // namespace
}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_view_scheduler_main(Datum database_oid) {
  mpp::connect_worker(DatumGetObjectId(database_oid), "3");
  mpp::call_cpp(mpp::run_scheduler);
}
