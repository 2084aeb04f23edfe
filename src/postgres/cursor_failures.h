#pragma once

// An error during a fetch ends its cursor, and aborts the remote transaction of a foreign scan. The
// rollback of a subtransaction that is newer than the cursor undoes neither.

#include <absl/functional/function_ref.h>

#include "postgres/server.h"

namespace mpp {

// Calls `fetch`, which runs a cursor of subtransaction `creation_id`. C-style code.
void track_cursor_fetch(SubTransactionId creation_id, absl::FunctionRef<void()> fetch);

// Calls `function`, which is the body of the current subtransaction, and may throw.
void observe_cursor_failures(absl::FunctionRef<void()> function);

// Returns whether the last such body has failed in the fetch of an older cursor.
bool has_older_cursor_failed();

}  // namespace mpp
