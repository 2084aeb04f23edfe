#pragma once

// A data node links the versions of a row only within its shard. A recheck must also follow a row
// that a function of its own statement has moved to another shard, so the session records the key
// changes of such nested statements.

#include <absl/functional/function_ref.h>

#include "coordinator/write/row_cache.h"

extern "C" {
#include "executor/execdesc.h"
}

namespace mpp {

// Calls `run`, which runs the executor of `query`. C-style code.
void track_rechecks(const QueryDesc& query, absl::FunctionRef<void()> run);

// Returns whether a statement that encloses the running one may recheck the rows of its tables.
bool are_moves_recorded();

// Called after the command has changed a key of the version `old_locator`.
void record_move(const TableDescriptor& table, CommandId command_id, int64_t old_locator,
                 const ItemPointerData& new_item_pointer);

// Returns the last version of the row, including those of this transaction, and sets `locator` to
// it. Throws Error or PostgresError.
RowResult follow_moves(const RowCache& cache, int64_t& locator);

}  // namespace mpp
