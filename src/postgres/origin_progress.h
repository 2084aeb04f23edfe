#pragma once

#include "postgres/server.h"

extern "C" {
#include "replication/origin.h"
}

#include <absl/functional/function_ref.h>

#include <utility>

namespace mpp {

// PostgreSQL advances the session's replication origin at every abort, also that of a
// subtransaction, and the source then never sends the transaction again. This hides the pending
// position during `function`, and for good if that raises an error. C-style code.
inline void run_without_origin_progress(absl::FunctionRef<void()> function) {
  const XLogRecPtr position = std::exchange(replorigin_session_origin_lsn, InvalidXLogRecPtr);
  function();
  replorigin_session_origin_lsn = position;
}

}  // namespace mpp
