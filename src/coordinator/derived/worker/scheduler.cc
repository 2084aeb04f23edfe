// The worker that decides when the derived tables of one database are maintained; see README.md.

#include <map>

#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/view_rows.h"
#include "coordinator/derived/activity/derived_activity.h"
#include "coordinator/derived/activity/worker_requests.h"
#include "coordinator/derived/catalog/derived_catalog.h"
#include "coordinator/derived/catalog/source_members.h"
#include "coordinator/derived/catalog/state_rows.h"
#include "coordinator/derived/maintenance/change_counts.h"
#include "coordinator/derived/worker/maintenance_tasks.h"
#include "coordinator/derived/worker/worker_process.h"
#include "coordinator/query/binder/table_statistics.h"
#include "coordinator/query/changes/table_history.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "pgstat.h"
#include "utils/timestamp.h"
}

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

// After a longer advance, the builder runs the next one, so that other tables do not wait for it.
constexpr std::chrono::seconds kMaxShortAdvanceDuration{2};
// With more pending rows per data node, the deletions in a copy may touch all its row groups.
constexpr int64_t kMaxShortCopyAdvanceRowCount = 20'000;
// The advances of a table with few pending rows take at most a tenth of the time.
constexpr int kIntervalPerAdvanceDuration = 10;
// The search for fragmented ranges reads the whole view.
constexpr double kMaxSearchedRowsPerUnfoldedRow = 50;
// How long the scheduler keeps a worker slot that another worker needs.
constexpr std::chrono::seconds kWorkerTimeSlice{5};

// Includes the rows of aborted transactions, and lags behind the commits.
int64_t read_change_statistics(const DerivedTable& table) {
  int64_t row_count = 0;
  for (const DerivedSource& source : table.sources) {
    const List* member_oids = list_table_members(source.table_oid);
    foreach_oid(member_oid, member_oids) {
      if (const auto* entry = call_postgres([&] { return pgstat_fetch_stat_tabentry(member_oid); }))
        row_count += entry->tuples_inserted + 2 * entry->tuples_updated + entry->tuples_deleted;
    }
  }
  return row_count;
}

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

bool is_advance_due(const DerivedTable& table, const DerivedActivity& activity,
                    int64_t pending_row_count) {
  const Clock::duration age = get_base_age(table);
  return pending_row_count >= get_advance_row_count() ||
         (activity.is_advance_requested && age >= activity.advance_duration) ||
         age >= std::max(get_advance_interval(),
                         activity.advance_duration * kIntervalPerAdvanceDuration);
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
    if (commit_count == absorbed_commit_count_) return;
    if (Clock::now() >= retention_check_time_ + get_advance_interval()) {
      retention_check_time_ = Clock::now();
      run_maintenance_task("limit", object_oid_, [&] { enforce_retention_limit(); });
    }
    const DerivedActivity activity = get_derived_activity(object_oid_);
    // The builder may have been terminated.
    if (activity.builder_task != BuilderTask::kNone) request_worker(WorkerKind::kBuilder);
    bool is_advanced = false;
    const auto task = [&] { is_advanced = maintain_table(activity); };
    if (run_maintenance_task("advance", object_oid_, task) && is_advanced)
      absorbed_commit_count_ = commit_count;
  }

 private:
  // Returns whether the base has been replaced.
  bool maintain_table(const DerivedActivity& activity) {
    const std::optional<DerivedTable> table = find_derived_table(object_oid_, GetActiveSnapshot());
    if (!table || !try_lock_sources(*table)) return false;
    const MaintenanceSettings& settings = get_maintenance_settings();
    const bool may_start = settings.is_enabled && Clock::now() >= activity.retry_time &&
                           activity.builder_task == BuilderTask::kNone;
    if (const auto reason = find_unusable_reason(*table, GetActiveSnapshot())) {
      // Until all servers are upgraded, a build would leave the table unusable.
      if (may_start && reason->needs_rebuild && can_build_trusted_rows())
        request_builder(BuilderTask::kBuild);
      return false;
    }
    const int64_t change_count = read_change_statistics(*table);
    const int64_t pending_row_count = estimate_pending_rows(*table, change_count);
    if (!may_start) return false;
    if (is_fold_due(*table, activity)) {
      request_builder(BuilderTask::kFold);
      return false;
    }
    if (!is_advance_due(*table, activity, pending_row_count)) return false;
    if (activity.advance_duration > kMaxShortAdvanceDuration ||
        (table->kind == DerivedKind::kCopy &&
         pending_row_count > kMaxShortCopyAdvanceRowCount * get_node_count())) {
      request_builder(BuilderTask::kAdvance);
      return false;
    }
    if (!try_lock_derived_table(object_oid_) || !try_advance_in_worker(object_oid_)) return false;
    base_time_ = lock_derived_table(object_oid_).value_or(*table).base_time;
    base_change_count_ = change_count;
    return true;
  }

  // Asks the data nodes only if another process has set the base, or the statistics were reset.
  int64_t estimate_pending_rows(const DerivedTable& table, int64_t change_count) {
    if (table.base_time != base_time_ || change_count < last_change_count_) {
      base_change_count_ = change_count - static_cast<int64_t>(count_pending_rows(table));
      base_time_ = table.base_time;
    }
    last_change_count_ = change_count;
    const int64_t row_count = change_count - base_change_count_;
    update_derived_activity(
        object_oid_, [&](DerivedActivity& activity) { activity.pending_row_count = row_count; });
    return row_count;
  }

  void request_builder(BuilderTask task) const {
    update_derived_activity(object_oid_, [&](DerivedActivity& activity) {
      activity.builder_task = task;
      // A fold that fails must not prevent the advances.
      if (task == BuilderTask::kFold) activity.unfolded_row_count = 0;
    });
    request_worker(WorkerKind::kBuilder);
  }

  void enforce_retention_limit() const {
    const int64_t limit_kilobytes = get_maintenance_settings().retention_limit_kilobytes;
    const std::optional<DerivedTable> table = find_derived_table(object_oid_, GetActiveSnapshot());
    if (limit_kilobytes < 0 || !table || !table->is_valid || !try_lock_sources(*table)) return;
    // The next advance releases the versions, which costs less than a build.
    if (get_maintenance_settings().is_enabled && table->last_error.empty() &&
        !find_unusable_reason(*table, GetActiveSnapshot()))
      return;
    const uint64_t kilobytes = measure_retained_bytes(table->base) / get_node_count() / 1024;
    if (std::cmp_less_equal(kilobytes, limit_kilobytes)) return;
    const std::optional<DerivedTable> latest = try_lock_derived_table(object_oid_);
    if (!latest || latest->base_time != table->base_time) return;
    invalidate_derived_table(
        object_oid_,
        fmt::format("its base retained {} kB per data node, but mpp.view_retention_limit is {} kB",
                    kilobytes, limit_kilobytes));
  }

  const Oid object_oid_;
  // LauncherState::commit_count before the last advance.
  std::optional<uint64_t> absorbed_commit_count_;
  // Identifies the base for which read_change_statistics() was `base_change_count_`.
  int64_t base_time_ = 0;
  int64_t base_change_count_ = 0;
  int64_t last_change_count_ = 0;
  Clock::time_point retention_check_time_;
};

void run_scheduler() {
  const Clock::time_point start_time = Clock::now();
  std::map<Oid, TableSchedule> schedules;
  // The first listing has requested a successor; see note_derived_tables_exist().
  while (!get_launcher_state().is_worker_slot_needed ||
         Clock::now() < start_time + kWorkerTimeSlice) {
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
    // A message from a data node can leave the latch set.
    const Clock::time_point next_time = Clock::now() + kMaintenancePollInterval;
    while (Clock::now() < next_time) wait_for_work(kMaintenancePollInterval);
  }
}

}  // namespace
}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_view_scheduler_main(Datum database_oid) {
  mpp::connect_worker(DatumGetObjectId(database_oid), "3");
  mpp::call_cpp(mpp::run_scheduler);
}
