// The worker that runs the long tasks of one database, and exits when none is left.

#include "coordinator/derived/activity/derived_activity.h"
#include "coordinator/derived/maintenance/maintenance.h"
#include "coordinator/derived/worker/maintenance_tasks.h"
#include "coordinator/derived/worker/worker_process.h"
#include "postgres/error_boundary.h"

namespace mpp {
namespace {

// Returns false if the table has no task.
bool run_requested_task(Oid object_oid) {
  const BuilderTask task = get_derived_activity(object_oid).builder_task;
  if (task == BuilderTask::kNone) return false;
  // Applies a changed configuration.
  wait_for_work(std::chrono::milliseconds(0));
  const bool is_fold = task == BuilderTask::kFold;
  run_maintenance_task(is_fold ? "fold" : "refresh", object_oid, [&] {
    if (!get_maintenance_settings().is_enabled || !try_lock_derived_table(object_oid)) return;
    if (is_fold) return fold_derived_table(object_oid, FoldExtent::kFragmentedRanges);
    if (!try_advance_in_worker(object_oid)) build_derived_table(object_oid);
  });
  update_derived_activity(
      object_oid, [](DerivedActivity& activity) { activity.builder_task = BuilderTask::kNone; });
  return true;
}

void run_builder() {
  while (std::ranges::count_if(try_list_derived_oids().value_or(std::vector<Oid>()),
                               run_requested_task) > 0) {
  }
}

}  // namespace
}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_view_builder_main(Datum database_oid) {
  mpp::connect_worker(DatumGetObjectId(database_oid), "1");
  mpp::call_cpp(mpp::run_builder);
}
