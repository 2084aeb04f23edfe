#pragma once

// Waits for transactions that block a request. All functions throw Error or PostgresError.

#include <absl/functional/function_ref.h>

#include <chrono>

#include "common/types.h"
#include "transaction/snapshot.h"

namespace mpp {

// Returns when the transaction has ended or may have rolled back to a savepoint, so that a request
// which it blocked on the node should be sent again.
void wait_for_writer(Gxid gxid, NodeIndex node_index);

// For a session that holds locks which it took out of order. Its wait in PostgreSQL's lock manager
// could close a cycle that ordered locking avoids, and any member of that cycle could get the
// error. Within `function`, waits for writers therefore poll, which the deadlock detector does not
// see. Returns false if they continue for longer than `timeout`, which is adjusted to a minimum and
// to the session's settings. The caller must then roll back the subtransaction that holds the
// locks. Does not nest.
[[nodiscard]] bool try_with_polling(absl::FunctionRef<void()> function,
                                    std::chrono::steady_clock::duration timeout = {});
// Returns whether try_with_polling() is running.
bool is_polling_for_writers();

}  // namespace mpp
