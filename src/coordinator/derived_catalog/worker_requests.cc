#include "coordinator/derived_catalog/worker_requests.h"

#include <new>
#include <utility>

#include "coordinator/cluster/shared/shared_state.h"

extern "C" {
#include "access/xact.h"
#include "storage/proc.h"
}

namespace mpp {
namespace {

LauncherState* state;
bool is_scheduler_needed = false;
bool is_transaction_idle = false;

void request_scheduler() {
  for (std::atomic<Oid>& element : state->requests) {
    Oid found = InvalidOid;
    if (element.compare_exchange_strong(found, MyDatabaseId) || found == MyDatabaseId) break;
  }
  if (const int number = state->process_number; number >= 0) ProcSendSignal(number);
}

}  // namespace

LauncherState& get_launcher_state() { return *state; }

std::vector<WorkerId> take_worker_requests() {
  std::vector<WorkerId> ids;
  for (std::atomic<Oid>& element : state->requests) {
    if (const Oid database_oid = element.exchange(InvalidOid)) ids.push_back({database_oid});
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
  if (std::exchange(is_scheduler_needed, false)) request_scheduler();
}

void initialize_worker_requests() {
  add_shared_memory(
      "mpp maintenance launcher", [] { return sizeof(LauncherState); },
      [](void* memory) { state = new (memory) LauncherState; });
}

}  // namespace mpp
