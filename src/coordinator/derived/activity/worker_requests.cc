#include "coordinator/derived/activity/worker_requests.h"

#include <new>
#include <utility>

#include "coordinator/cluster/shared/shared_state.h"

extern "C" {
#include "access/xact.h"
#include "storage/proc.h"
}

namespace mpp {
namespace {

constexpr int kKindShift = 32;

LauncherState* state;
bool is_scheduler_needed = false;
bool is_transaction_idle = false;

}  // namespace

LauncherState& get_launcher_state() { return *state; }

void request_worker(WorkerKind kind) {
  const uint64_t request = static_cast<uint64_t>(kind) << kKindShift | MyDatabaseId;
  for (std::atomic<uint64_t>& element : state->requests) {
    uint64_t found = 0;
    if (element.compare_exchange_strong(found, request) || found == request) break;
  }
  if (const int number = state->process_number; number >= 0) ProcSendSignal(number);
}

std::vector<WorkerId> take_worker_requests() {
  std::vector<WorkerId> ids;
  for (std::atomic<uint64_t>& element : state->requests) {
    if (const uint64_t request = element.exchange(0))
      ids.push_back({static_cast<Oid>(request), static_cast<WorkerKind>(request >> kKindShift)});
  }
  return ids;
}

void note_derived_tables_exist() { is_scheduler_needed = true; }
void note_idle_transaction() { is_transaction_idle = true; }

void signal_transaction_end(bool is_committed) {
  // The dispatcher, which has no database, commits in response to the commits of others.
  if (!std::exchange(is_transaction_idle, false) && is_committed && MyDatabaseId != InvalidOid &&
      TransactionIdIsValid(GetTopTransactionIdIfAny()))
    ++state->commit_count;
  if (std::exchange(is_scheduler_needed, false)) request_worker(WorkerKind::kScheduler);
}

void initialize_worker_requests() {
  add_shared_memory(
      "mpp maintenance launcher", [] { return sizeof(LauncherState); },
      [](void* memory) { state = new (memory) LauncherState; });
}

}  // namespace mpp
