// A worker that runs the requested tasks of one database, and exits when it has been idle.

#include "coordinator/derived/maintenance/change_counts.h"
#include "coordinator/derived/maintenance/maintenance.h"
#include "coordinator/derived/worker/maintenance_tasks.h"
#include "coordinator/derived/worker/task_queue.h"
#include "coordinator/derived/worker/worker_process.h"
#include "coordinator/derived_catalog/derived_catalog.h"
#include "coordinator/derived_catalog/source_members.h"
#include "coordinator/derived_catalog/worker_requests.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "storage/ipc.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kClaimInterval{50};
// Longer than the default of mpp.view_advance_interval.
constexpr std::chrono::seconds kIdleTimeout{15};
// By BuilderTask.
constexpr std::array<const char*, kBuilderTaskCount> kActionNames = {"count", "advance", "refresh",
                                                                     "fold", "clean"};

// What the builder publishes after the task's commit.
struct TaskResult {
  std::optional<ChangeBaseline> baseline;
  bool is_advanced = false;
};

TaskResult count_backlog(Oid object_oid) {
  const std::optional<DerivedTable> table = find_derived_table(object_oid, GetActiveSnapshot());
  if (!table || !try_lock_sources(*table) || find_unusable_reason(*table, GetActiveSnapshot()))
    return {};
  const int64_t change_count = read_change_statistics(*table);
  return {ChangeBaseline{table->base_time,
                         change_count - static_cast<int64_t>(count_pending_rows(*table))}};
}

TaskResult replace_base(const DerivedTable& table, BuilderTask task) {
  const int64_t change_count = read_change_statistics(table);
  const std::optional<uint64_t> written_row_count = try_advance_derived_table(table.object_oid);
  // Otherwise each advance would make the bases of all other tables obsolete, without end.
  if (written_row_count == 0) note_idle_transaction();
  if (!written_row_count) {
    if (task != BuilderTask::kBuild) return {};
    // The lock for dropping the old rows would let any reader of their size cancel this task.
    fill_derived_table(table.object_oid);
  }
  return {
      ChangeBaseline{lock_derived_table(table.object_oid).value_or(table).base_time, change_count},
      written_row_count.has_value()};
}

TaskResult execute_task(Oid object_oid, BuilderTask task) {
  if (task == BuilderTask::kCount) return count_backlog(object_oid);
  if (task == BuilderTask::kCleanup) {
    if (try_lock_derived_table(object_oid)) drop_obsolete_storage_tables(object_oid);
    return {};
  }
  const std::optional<DerivedTable> table =
      get_maintenance_settings().is_enabled ? try_lock_derived_table(object_oid) : std::nullopt;
  if (!table) return {};
  if (task != BuilderTask::kFold) return replace_base(*table, task);
  // A fold that fails is not repeated until there are new rows.
  update_derived_activity(object_oid,
                          [](DerivedActivity& activity) { activity.unfolded_row_count = 0; });
  fold_derived_table(object_oid, FoldExtent::kFragmentedRanges);
  return {};
}

void run_task(const ClaimedTask& claimed) {
  call_postgres([&] {
    SetConfigOption("mpp.priority", fmt::format_int(claimed.priority).c_str(), PGC_SUSET,
                    PGC_S_OVERRIDE);
  });
  // Each of these commits is visible to the task's snapshots.
  const uint64_t commit_count = get_launcher_state().commit_count;
  const Clock::time_point start_time = Clock::now();
  TaskResult result;
  const bool is_committed =
      run_maintenance_task(kActionNames[static_cast<size_t>(claimed.task)], claimed.object_oid,
                           [&] { result = execute_task(claimed.object_oid, claimed.task); });
  if (is_committed && result.baseline) {
    update_derived_activity(claimed.object_oid, [&](DerivedActivity& activity) {
      activity.baseline = result.baseline;
      estimate_pending_rows(activity);
      if (!result.is_advanced) return;
      activity.absorbed_commit_count = commit_count;
      activity.advance_duration = Clock::now() - start_time;
    });
  }
  release_task(is_committed);
}

bool has_derived_activity() {
  bool has_entry = false;
  update_activity_entries(MyDatabaseId,
                          [&](std::span<ActivityEntry> entries) { has_entry = !entries.empty(); });
  return has_entry;
}

void run_builder() {
  const Clock::time_point start_time = Clock::now();
  Clock::time_point busy_time = start_time;
  do {
    // Applies a changed configuration, and discards a cancel request for the previous task.
    wait_for_work(std::chrono::milliseconds(0));
    if (const std::optional<ClaimedTask> claimed = claim_task()) {
      run_task(*claimed);
      busy_time = Clock::now();
    } else if (get_launcher_state().is_worker_slot_needed || !has_derived_activity()) {
      return;
    } else {
      sleep_in_worker(kClaimInterval);
    }
  } while (Clock::now() < busy_time + kIdleTimeout && !must_release_worker_slot(start_time));
}

}  // namespace
}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_view_builder_main(Datum database_oid) {
  mpp::connect_worker(DatumGetObjectId(database_oid), "0");
  before_shmem_exit([](int, Datum) { mpp::release_task(/*has_succeeded=*/false); }, 0);
  mpp::call_cpp(mpp::run_builder);
}
