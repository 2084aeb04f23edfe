// The worker that creates and expires the automatic snapshots of one database, and then exits.

#include "coordinator/derived/worker/worker_process.h"
#include "coordinator/derived_catalog/worker_requests.h"
#include "coordinator/time_travel/automatic_snapshots.h"
#include "coordinator/time_travel/retired_storages.h"
#include "postgres/error_boundary.h"

namespace mpp {
namespace {

void run_step(const char* activity, void (*step)()) {
  const auto error = try_transaction(activity, [&] {
    note_idle_transaction();
    step();
  });
  if (error)
    call_postgres([&] { elog(WARNING, "could not %s: %s", activity, error->message.c_str()); });
}

// A snapshot that was created during DROP EXTENSION outlives the extension until the next expiry.
bool keeps_history() { return is_history_retained() && has_retired_storage_table(); }

// A new snapshot is created first, because the expiry can wait for a data node.
void maintain_history() {
  run_step("create an automatic snapshot", [] {
    if (keeps_history()) create_automatic_snapshot();
  });
  run_step("expire automatic snapshots", [] { expire_automatic_snapshots(keeps_history()); });
  run_step("delete the records of expired storages", delete_expired_storage_records);
}

}  // namespace
}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_history_worker_main(Datum database_oid) {
  mpp::connect_worker(DatumGetObjectId(database_oid), "0");
  mpp::call_cpp(mpp::maintain_history);
}
