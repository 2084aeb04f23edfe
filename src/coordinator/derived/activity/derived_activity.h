#pragma once

// Counters of the derived tables of the current database, in shared memory. They are lost at a
// restart, are not transactional, and affect only costs and schedules. Functions do not throw.

#include <absl/functional/function_ref.h>

#include <chrono>
#include <optional>

#include "postgres/server.h"

namespace mpp {

// In the order in which the builder runs them.
enum class BuilderTask : uint8_t {
  kNone,
  // The next two advance the table if it has become usable, and otherwise build it.
  kBuild,
  kAdvance,
  kFold,
};

struct DerivedActivity {
  uint64_t use_count = 0;
  // The inserted and deleted source rows since the base, when they were last counted.
  std::optional<uint64_t> pending_row_count;
  // The rows that advances have appended to a view since its last fold.
  uint64_t unfolded_row_count = 0;
  // Set by the scheduler, and reset by the builder after the task.
  BuilderTask builder_task = BuilderTask::kNone;
  // Of a worker's last advance.
  std::chrono::steady_clock::duration advance_duration{};
  // Since the last advance or build. No worker starts a task before `retry_time`.
  int failure_count = 0;
  std::chrono::steady_clock::time_point retry_time;
  // Since the last advance or build, a query has restarted because of the pending rows.
  bool is_advance_requested = false;
};

DerivedActivity get_derived_activity(Oid object_oid);
// `update` runs under a lock, and must not throw. It is skipped if all entries are in use.
void update_derived_activity(Oid object_oid, absl::FunctionRef<void(DerivedActivity&)> update);
void record_derived_table_use(Oid object_oid);
void request_advance(Oid object_oid);

// Visits the entries of all databases. `is_obsolete` runs under a lock, and must not throw.
void remove_derived_activity(absl::FunctionRef<bool(Oid database_oid, Oid object_oid)> is_obsolete);

// Called from _PG_init.
void initialize_derived_activity();

}  // namespace mpp
