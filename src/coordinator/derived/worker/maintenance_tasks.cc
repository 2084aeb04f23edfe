#include "coordinator/derived/worker/maintenance_tasks.h"

#include "coordinator/derived/maintenance/view_placement.h"
#include "coordinator/derived/worker/worker_process.h"
#include "coordinator/derived_catalog/derived_catalog.h"
#include "coordinator/derived_catalog/source_members.h"
#include "coordinator/derived_catalog/state_rows.h"
#include "coordinator/derived_catalog/worker_requests.h"
#include "coordinator/query/changes/table_history.h"
#include "postgres/postgres_objects.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "pgstat.h"
#include "storage/lmgr.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kMinRetryDelay{1};
constexpr int kMaxRetryDelayDoublingCount = 6;
// A task that keeps failing takes at most a fifth of its worker's time.
constexpr int kRetryDelayPerDuration = 4;

MaintenanceSettings settings;

// Connection failures, conflicts, cancel requests and lock timeouts.
bool is_transient(const ErrorInfo& error) {
  return std::ranges::any_of(std::array{"08", "40", "57", "55P03"}, [&](const char* prefix) {
    return error.sqlstate.starts_with(prefix);
  });
}

void record_failure(const char* action, Oid object_oid, const ErrorInfo& error) {
  note_idle_transaction();
  const std::optional<DerivedTable> table = try_lock_derived_table(object_oid);
  if (!table) return;
  if (error.sqlstate == sqlstate::kSnapshotTooOld) {
    invalidate_derived_table(object_oid, error.message);
  } else if (table->last_error != error.message) {
    record_derived_error(object_oid, error.message);
  }
  elog(LOG, "could not %s \"%s\": %s", action, table->name.c_str(), error.message.c_str());
}

}  // namespace

const MaintenanceSettings& get_maintenance_settings() { return settings; }

void define_maintenance_settings() {
  define_placement_setting();
  DefineCustomBoolVariable("mpp.enable_view_maintenance",
                           "Lets background workers maintain copies and incremental views.",
                           nullptr, &settings.is_enabled, settings.is_enabled, PGC_SIGHUP, 0,
                           nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "mpp.view_advance_rows",
      "Pending rows per data node at which a copy or an incremental view is advanced.", nullptr,
      &settings.advance_row_count, settings.advance_row_count, 1, INT_MAX, PGC_SIGHUP, 0, nullptr,
      nullptr, nullptr);
  DefineCustomIntVariable(
      "mpp.view_advance_interval",
      "Age of its base at which a copy or an incremental view is advanced after any commit.",
      nullptr, &settings.advance_interval_milliseconds, settings.advance_interval_milliseconds, 0,
      INT_MAX, PGC_SIGHUP, GUC_UNIT_MS, nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "mpp.view_retention_limit",
      "Old row versions per data node that a copy or an incremental view may retain.",
      "Beyond it, the copy or view becomes invalid. -1 disables the limit.",
      &settings.retention_limit_kilobytes, settings.retention_limit_kilobytes, -1, INT_MAX,
      PGC_SIGHUP, GUC_UNIT_KB, nullptr, nullptr, nullptr);
}

std::optional<DerivedTable> try_lock_derived_table(Oid object_oid) {
  const std::optional<DerivedTable> table = read_state_row(object_oid, nullptr);
  if (!table || !try_lock_sources(*table) || !call_postgres([&] {
        return ConditionalLockRelationOid(object_oid, ShareUpdateExclusiveLock);
      }))
    return std::nullopt;
  return lock_derived_table(object_oid);
}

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

void estimate_pending_rows(DerivedActivity& activity) {
  activity.pending_row_count = std::max<int64_t>(
      activity.change_count - activity.baseline.value_or(ChangeBaseline()).change_count, 0);
}

std::string describe_exceeded_retention(std::string_view holder, uint64_t kilobytes) {
  return fmt::format("{} retained {} kB per data node, but mpp.view_retention_limit is {} kB",
                     holder, kilobytes, settings.retention_limit_kilobytes);
}

bool run_maintenance_task(const char* action, Oid object_oid, absl::FunctionRef<void()> task) {
  const Clock::time_point start_time = Clock::now();
  const std::string activity_text = fmt::format("{} derived table {}", action, object_oid);
  std::optional<ErrorInfo> error = try_transaction(activity_text, [&] {
    const std::optional<DerivedTable> table = read_state_row(object_oid, nullptr);
    if (!table) return;
    const RestrictedRoleScope scope(table->owner_oid, UserCode::kRefused);
    task();
  });
  if (!error) return true;
  if (const TaskState tasks = get_derived_activity(object_oid).tasks;
      tasks.builder_pid == MyProcPid && tasks.retained_kilobytes) {
    error = {std::string(sqlstate::kProgramLimitExceeded),
             describe_exceeded_retention("its task", *tasks.retained_kilobytes)};
  }
  update_derived_activity(object_oid, [&](DerivedActivity& activity) {
    Clock::duration delay = kMinRetryDelay;
    if (!is_transient(*error)) {
      delay =
          std::max(delay * (1 << std::min(activity.failure_count++, kMaxRetryDelayDoublingCount)),
                   (Clock::now() - start_time) * kRetryDelayPerDuration);
    }
    activity.retry_time = Clock::now() + delay;
  });
  if (!is_transient(*error))
    try_transaction(activity_text, [&] { record_failure(action, object_oid, *error); });
  return false;
}

std::optional<std::vector<Oid>> try_list_derived_oids() {
  std::vector<Oid> object_oids;
  const auto list_oids = [&] {
    const std::shared_ptr<const DerivedDependencies> dependencies = get_derived_dependencies();
    for (const auto& [object_oid, source_oids] : dependencies->sources_by_object)
      object_oids.push_back(object_oid);
  };
  if (try_transaction("list derived tables", list_oids)) return std::nullopt;
  std::ranges::sort(object_oids);
  return object_oids;
}

}  // namespace mpp
