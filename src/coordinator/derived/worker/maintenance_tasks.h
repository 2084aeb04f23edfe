#pragma once

// Runs the maintenance of one derived table in a worker, and handles its failure.

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "coordinator/derived_catalog/derived_activity.h"
#include "coordinator/derived_catalog/derived_table.h"

namespace mpp {

struct MaintenanceSettings {
  bool is_enabled = true;
  // For each data node, because an advance has a fixed cost on each.
  int advance_row_count = 1000;
  int advance_interval_milliseconds = 10'000;
  // Negative if there is no limit.
  int retention_limit_kilobytes = 10 << 20;
};

const MaintenanceSettings& get_maintenance_settings();
void define_maintenance_settings();

// Returns the last_error of an object whose base or task has exceeded mpp.view_retention_limit.
std::string describe_exceeded_retention(std::string_view holder, uint64_t kilobytes);

// Fails instead of waiting for DDL or for other maintenance, which would delay all other
// tables. Throws Error or PostgresError.
std::optional<DerivedTable> try_lock_derived_table(Oid object_oid);

// Includes the rows of aborted transactions, and lags behind the commits. Throws PostgresError.
int64_t read_change_statistics(const DerivedTable& table);
// Sets activity.pending_row_count. Precondition: `activity` has a baseline.
void estimate_pending_rows(DerivedActivity& activity);

// Runs a transaction. Returns the derived tables in ascending order, or nullopt after an error.
std::optional<std::vector<Oid>> try_list_derived_oids();

// Runs `task` in a transaction as the owner of the object, unless that has been dropped. Returns
// whether the transaction has committed. A failure sets DerivedActivity::retry_time, and is stored
// as last_error unless its cause is transient.
bool run_maintenance_task(const char* action, Oid object_oid, absl::FunctionRef<void()> task);

}  // namespace mpp
