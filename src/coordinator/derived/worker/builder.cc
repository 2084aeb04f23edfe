// The worker that runs the long tasks of one database, and exits when none is left.

#include <map>

#include "coordinator/derived/activity/derived_activity.h"
#include "coordinator/derived/maintenance/maintenance.h"
#include "coordinator/derived/worker/maintenance_tasks.h"
#include "coordinator/derived/worker/worker_process.h"
#include "postgres/error_boundary.h"

namespace mpp {
namespace {

void run_task(Oid object_oid, BuilderTask task) {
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
}

// Returns the most urgent task that any table has, and the tables that have it.
std::pair<BuilderTask, std::vector<Oid>> list_urgent_tasks() {
  std::map<BuilderTask, std::vector<Oid>> oids_by_task;
  for (const Oid object_oid : try_list_derived_oids().value_or(std::vector<Oid>()))
    oids_by_task[get_derived_activity(object_oid).builder_task].push_back(object_oid);
  oids_by_task.erase(BuilderTask::kNone);
  if (oids_by_task.empty()) return {};
  return *oids_by_task.begin();
}

void run_builder() {
  while (true) {
    const auto [task, object_oids] = list_urgent_tasks();
    if (object_oids.empty()) return;
    for (const Oid object_oid : object_oids) run_task(object_oid, task);
  }
}

}  // namespace
}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_view_builder_main(Datum database_oid) {
  mpp::connect_worker(DatumGetObjectId(database_oid), "1");
  mpp::call_cpp(mpp::run_builder);
}
