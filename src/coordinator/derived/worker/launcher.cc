// Starts the requested maintenance workers, and makes them yield to waiting statements.

#include "coordinator/derived/worker/launcher.h"

#include <csignal>
#include <map>
#include <set>

#include "coordinator/cluster/shared/retained_snapshot_list.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/derived/worker/maintenance_tasks.h"
#include "coordinator/derived/worker/task_queue.h"
#include "coordinator/derived/worker/worker_process.h"
#include "coordinator/derived_catalog/derived_activity.h"
#include "coordinator/derived_catalog/worker_requests.h"
#include "coordinator/time_travel/automatic_snapshots.h"
#include "postgres/postgres_objects.h"
#include "postgres/relation_locks.h"

extern "C" {
#include "access/heapam.h"
#include "access/htup_details.h"
#include "access/tableam.h"
#include "catalog/pg_database.h"
#include "replication/logicallauncher.h"
#include "storage/ipc.h"
#include "storage/lmgr.h"
}

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kMinStartInterval{1};

struct Worker {
  BackgroundWorkerHandle* handle = nullptr;
  bool is_requested = false;
  Clock::time_point start_time;
};

std::map<WorkerId, Worker> workers;

// The next launcher would not know these workers.
void stop_workers(int /*exit_code*/, Datum /*argument*/) {
  get_launcher_state().process_number = -1;
  for (const auto& [id, worker] : workers) {
    if (worker.handle != nullptr) TerminateBackgroundWorker(worker.handle);
  }
}

// C-style code. The catalog caches need a database.
List* list_valid_databases(bool includes_templates) {
  List* database_oids = NIL;
  Relation catalog = table_open(DatabaseRelationId, AccessShareLock);
  TableScanDesc scan = table_beginscan_catalog(catalog, 0, nullptr);
  while (HeapTuple tuple = heap_getnext(scan, ForwardScanDirection)) {
    auto* database = static_cast<Form_pg_database>(GETSTRUCT(tuple));
    if (!database_is_invalid_form(database) && (includes_templates || !database->datistemplate))
      database_oids = lappend_oid(database_oids, database->oid);
  }
  table_endscan(scan);
  table_close(catalog, AccessShareLock);
  return database_oids;
}

// C-style code. A statement that drops, renames, moves or copies a database locks it, and then
// waits up to 5 s for its sessions to exit.
bool is_database_locked(Oid database_oid) {
  return !ConditionalLockSharedObject(DatabaseRelationId, database_oid, 0, RowExclusiveLock);
}

// PostgreSQL's own workers cannot ask for a slot, so some stay free for them.
bool has_free_worker_slot() {
  // The dispatcher, and the launchers of this file and of logical replication.
  constexpr int kStaticWorkerCount = 3;
  constexpr int kOtherReservedSlotCount = 4;
  const int slot_count = max_worker_processes - kStaticWorkerCount;
  const int reserved_count =
      std::min(max_logical_replication_workers + kOtherReservedSlotCount, slot_count / 2);
  return std::ranges::count_if(workers, [](const auto& entry) {
           return entry.second.handle != nullptr;
         }) < std::max(slot_count - reserved_count, 1);
}

// C-style code. Returns false if no slot is free.
bool start_worker(WorkerId id, Worker& worker) {
  if (!has_free_worker_slot()) return false;
  BackgroundWorker description =
      id.kind == WorkerKind::kScheduler
          ? describe_worker("pg_mpp view scheduler", "mpp_view_scheduler_main")
      : id.kind == WorkerKind::kBuilder
          ? describe_worker("pg_mpp view builder", "mpp_view_builder_main")
          : describe_worker("pg_mpp history worker", "mpp_history_worker_main");
  description.bgw_main_arg = ObjectIdGetDatum(id.database_oid);
  description.bgw_notify_pid = MyProcPid;
  MemoryContext previous_context = MemoryContextSwitchTo(TopMemoryContext);
  worker.is_requested = !RegisterDynamicBackgroundWorker(&description, &worker.handle);
  MemoryContextSwitchTo(previous_context);
  if (!worker.is_requested) worker.start_time = Clock::now();
  return !worker.is_requested;
}

// C-style code.
void supervise_worker(WorkerId id, Worker& worker) {
  pid_t pid = 0;
  const BgwHandleStatus status = GetBackgroundWorkerPid(worker.handle, &pid);
  if (status == BGWH_STOPPED) {
    pfree(std::exchange(worker.handle, nullptr));
  } else if (is_database_locked(id.database_oid)) {
    TerminateBackgroundWorker(worker.handle);
    worker.is_requested = true;
  } else if (status == BGWH_STARTED && is_blocking_process(pid, LOCKTAG_RELATION)) {
    kill(pid, SIGINT);
  }
}

// Requests a builder if a task could start and all builders are busy, and cancels an overdue task.
void supervise_tasks(Oid database_oid) {
  const TaskQueueStatus status = inspect_task_queue(database_oid);
  if (status.overdue_builder_pid != 0) kill(status.overdue_builder_pid, SIGINT);
  if (!status.has_runnable_task) return;
  int builder_count = 0;
  std::optional<WorkerId> unused_id;
  for (int index = 0; index < kMaxBuilderCount; ++index) {
    const WorkerId id{database_oid, WorkerKind::kBuilder, index};
    if (workers.contains(id)) {
      ++builder_count;
    } else {
      unused_id = id;
    }
  }
  if (unused_id && builder_count <= status.running_task_count)
    workers[*unused_id].is_requested = true;
}

// A builder releases its slot only between two tasks.
void cancel_task_for_worker_slot() {
  const Clock::time_point now = Clock::now();
  if (std::ranges::any_of(workers, [&](const auto& entry) {
        return now < entry.second.start_time + kShortTaskTimeout;
      }))
    return;
  if (const int pid = find_newest_overdue_builder()) kill(pid, SIGINT);
}

void supervise_workers() {
  const List* database_oids = call_postgres([] { return list_valid_databases(true); });
  remove_derived_activity(
      [&](Oid database_oid, Oid) { return !list_member_oid(database_oids, database_oid); });
  foreach_oid(database_oid, database_oids) {
    if (workers.contains({database_oid})) supervise_tasks(database_oid);
  }
  // The worker that has waited longest gets the next free slot.
  std::multimap<Clock::time_point, WorkerId> due_workers;
  for (auto& [id, worker] : workers) {
    if (worker.handle != nullptr) call_postgres([&] { supervise_worker(id, worker); });
    worker.is_requested &= list_member_oid(database_oids, id.database_oid);
    if (worker.handle == nullptr && worker.is_requested &&
        Clock::now() >= worker.start_time + kMinStartInterval &&
        !call_postgres([&] { return is_database_locked(id.database_oid); }))
      due_workers.emplace(worker.start_time, id);
  }
  get_launcher_state().is_worker_slot_needed = !std::ranges::all_of(due_workers, [&](auto& due) {
    return call_postgres([&] { return start_worker(due.second, workers.at(due.second)); });
  });
  if (get_launcher_state().is_worker_slot_needed) cancel_task_for_worker_slot();
  std::erase_if(workers, [](const auto& entry) {
    return entry.second.handle == nullptr && !entry.second.is_requested;
  });
}

// Returns whether there is any such worker. A database that has automatic snapshots needs one to
// drop them.
bool request_history_workers() {
  std::set<Oid> database_oids;
  const std::shared_ptr<const SnapshotEntries> entries = read_retained_snapshots();
  for (const SnapshotEntry& entry : *entries) {
    if (entry.key.kind == SnapshotKind::kAutomatic) database_oids.insert(entry.key.database_oid);
  }
  if (is_history_retained()) {
    foreach_oid(oid, call_postgres([] { return list_valid_databases(false); }))
        database_oids.insert(oid);
  }
  for (const Oid oid : database_oids) workers[{oid, WorkerKind::kHistory}].is_requested = true;
  return !database_oids.empty();
}

// Requests the history workers if they are due. Returns the time until their next turn, if any.
std::optional<std::chrono::milliseconds> schedule_history_workers() {
  static bool may_have_snapshots = true;
  static std::optional<Clock::time_point> request_time;
  if (!is_history_retained() && !may_have_snapshots) return std::nullopt;
  if (!request_time || Clock::now() >= *request_time + get_history_interval()) {
    if (const auto error =
            try_transaction("", [] { may_have_snapshots = request_history_workers(); }))
      elog(LOG, "could not request the history workers: %s", error->message.c_str());
    request_time = may_have_snapshots ? std::optional(Clock::now()) : std::nullopt;
  }
  if (!request_time) return kMaintenancePollInterval;
  return std::max(std::chrono::ceil<std::chrono::milliseconds>(
                      *request_time + get_history_interval() - Clock::now()),
                  std::chrono::milliseconds(0));
}

void run_launcher() {
  const auto request_workers_for_bases = [&] {
    const std::shared_ptr<const SnapshotEntries> entries = read_retained_snapshots();
    for (const SnapshotEntry& entry : *entries) {
      if (entry.key.kind == SnapshotKind::kDerivedBase)
        workers[{entry.key.database_oid}].is_requested = true;
    }
  };
  while (get_shared_state().dispatcher_start_count == 0 ||
         try_transaction("", request_workers_for_bases))
    wait_for_work(kMaintenancePollInterval);
  get_launcher_state().process_number = MyProcNumber;
  while (true) {
    for (const WorkerId id : take_worker_requests()) workers[id].is_requested = true;
    const std::optional<std::chrono::milliseconds> history_timeout = schedule_history_workers();
    if (workers.empty()) {
      wait_for_work(history_timeout);
      continue;
    }
    if (const auto error = try_transaction("", supervise_workers))
      elog(LOG, "could not supervise the view maintenance workers: %s", error->message.c_str());
    wait_for_work(kMaintenancePollInterval);
  }
}

}  // namespace

void initialize_derived_maintenance() {
  define_maintenance_settings();
  initialize_derived_activity();
  initialize_worker_requests();
  BackgroundWorker launcher = describe_worker("pg_mpp view launcher", "mpp_view_launcher_main");
  launcher.bgw_restart_time = 1;
  RegisterBackgroundWorker(&launcher);
}

}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_view_launcher_main(Datum /*argument*/) {
  mpp::connect_worker(InvalidOid, "0");
  before_shmem_exit(mpp::stop_workers, 0);
  mpp::call_cpp(mpp::run_launcher);
}
