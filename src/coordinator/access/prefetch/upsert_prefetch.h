#pragma once

// Runs a large INSERT ... ON CONFLICT in batches. Before PostgreSQL processes the rows one by one,
// those whose key does not exist are inserted, and the existing rows with the other keys are
// locked. If PostgreSQL then rejects a row, the statement aborts, which also rolls back the early
// insertions.

#include <optional>

#include "postgres/server.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

// Does nothing if a trigger may change the proposed rows. `may_insert_ahead` means that the
// statement processes all rows, and runs no code between them that could see a later one. Throws
// Error or PostgresError.
void install_upsert_prefetch(ModifyTableState* node, bool may_insert_ahead);

// What was done for the row that PostgreSQL is processing.
struct PreparedUpsert {
  // If true, `locator` is the row itself; otherwise it is the holder of its key.
  bool is_inserted = false;
  int64_t locator = 0;
};

// Returns what was done for the current row, for PostgreSQL's key lookup or insertion. A holder is
// returned only once, so that a repeated lookup asks the node. Does not throw.
std::optional<PreparedUpsert> take_prepared_upsert(Relation table, bool is_insertion);

}  // namespace mpp
