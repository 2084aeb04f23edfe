#pragma once

// The shared memory through which sessions and workers signal the maintenance launcher. Functions
// do not throw.

#include <array>
#include <atomic>
#include <vector>

#include "postgres/server.h"

namespace mpp {

enum class WorkerKind : uint8_t {
  kScheduler,  // Estimates the pending rows, and requests the tasks that are due.
  kBuilder,    // Runs those tasks.
  kHistory,    // Creates and expires automatic snapshots.
};

struct WorkerId {
  Oid database_oid = InvalidOid;
  WorkerKind kind = WorkerKind::kScheduler;
  // Distinguishes the builders of one database.
  int index = 0;

  auto operator<=>(const WorkerId&) const = default;
};

struct LauncherState {
  // Increases after a commit in any database has become visible; see note_idle_transaction().
  std::atomic<uint64_t> commit_count = 0;
  // PostgreSQL's ProcNumber of the launcher, or -1.
  std::atomic<int> process_number = -1;
  // A worker could not start for lack of a slot.
  std::atomic<bool> is_worker_slot_needed = false;
  // The databases that need a scheduler; InvalidOid is a free element.
  std::array<std::atomic<Oid>, 256> requests{};
};

LauncherState& get_launcher_state();

// Returns the schedulers that processes have requested. The launcher starts each after the running
// one has exited.
std::vector<WorkerId> take_worker_requests();

// Requests the scheduler at the end of the transaction.
void note_derived_tables_exist();
// The current transaction replaces no distributed row, so its commit makes no base obsolete.
void note_idle_transaction();
// Called after the outcome of each transaction has become visible.
void signal_transaction_end(bool is_committed);

// Called from _PG_init.
void initialize_worker_requests();

}  // namespace mpp
