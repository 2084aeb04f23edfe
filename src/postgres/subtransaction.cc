#include "postgres/subtransaction.h"

#include <optional>
#include <utility>

#include "postgres/cursor_failures.h"
#include "postgres/error_boundary.h"
#include "postgres/origin_progress.h"

extern "C" {
#include "access/xact.h"
#include "storage/lock.h"
#include "utils/resowner.h"
}

namespace mpp {
namespace {

std::optional<std::pair<uint64, CommandId>> preserved_command;

std::pair<uint64, CommandId> get_current_command() {
  return {GetTopFullTransactionIdIfAny().value, GetCurrentCommandId(false)};
}

// C-style code. A commit starts a new command, which fails while a parallel plan of a writing
// statement runs. Nothing can be written then, so a rollback that keeps the locks is equivalent.
void release_subtransaction() {
  const bool keeps_command = preserved_command == get_current_command() &&
                             GetCurrentTransactionIdIfAny() == InvalidTransactionId;
  if (!IsInParallelMode() && !keeps_command) return ReleaseCurrentSubTransaction();
  CurrentResourceOwner = CurTransactionResourceOwner;
  LockReassignCurrentOwner(nullptr, 0);
  RollbackAndReleaseCurrentSubTransaction();
}

}  // namespace

void preserve_current_command() { preserved_command = get_current_command(); }

void run_in_subtransaction(absl::FunctionRef<void()> function) {
  MemoryContext caller_context = CurrentMemoryContext;
  const auto finish_subtransaction = [&, caller_owner = CurrentResourceOwner](void (*finish)()) {
    call_postgres([&] { run_without_origin_progress(finish); });
    MemoryContextSwitchTo(caller_context);
    CurrentResourceOwner = caller_owner;
  };
  call_postgres([] { BeginInternalSubTransaction(nullptr); });
  MemoryContextSwitchTo(caller_context);
  try {
    observe_cursor_failures(function);
    finish_subtransaction(release_subtransaction);
  } catch (...) {
    finish_subtransaction(RollbackAndReleaseCurrentSubTransaction);
    throw;
  }
}

}  // namespace mpp
