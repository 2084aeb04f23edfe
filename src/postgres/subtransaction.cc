#include "postgres/subtransaction.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "utils/resowner.h"
}

namespace mpp {

void run_in_subtransaction(absl::FunctionRef<void()> function) {
  MemoryContext caller_context = CurrentMemoryContext;
  const auto finish_subtransaction = [&, caller_owner = CurrentResourceOwner](void (*finish)()) {
    call_postgres(finish);
    MemoryContextSwitchTo(caller_context);
    CurrentResourceOwner = caller_owner;
  };
  call_postgres([] { BeginInternalSubTransaction(nullptr); });
  MemoryContextSwitchTo(caller_context);
  try {
    function();
  } catch (...) {
    finish_subtransaction(RollbackAndReleaseCurrentSubTransaction);
    throw;
  }
  finish_subtransaction(ReleaseCurrentSubTransaction);
}

}  // namespace mpp
