#pragma once

// Checks foreign keys in batches, where PostgreSQL's triggers would take a round trip for each
// referenced row. All functions throw Error or PostgresError.

#include <vector>

#include "common/vector.h"
#include "coordinator/catalog/triggers.h"

struct TupleTableSlot;

namespace mpp {

// Locks the rows that `values`, which has the columns of `key`, references. Returns the values that
// still need PostgreSQL's trigger, because their rows are missing, are locked by another
// transaction or are not in a distributed table.
Batch lock_referenced_rows(const ForeignKey& key, const Batch& values);

// Calls PostgreSQL's trigger for each of `values`, as if it belonged to a new row of `relation`.
// The trigger waits for conflicting transactions, and raises the error for a violation.
void run_foreign_key_trigger(Relation relation, const ForeignKey& key, const Batch& values);

// Collects the foreign key values of a row whose triggers PostgreSQL's executor will fire itself.
void note_pending_references(Relation relation, TupleTableSlot* slot);
// Locks the rows that the collected values reference, so that the triggers find them in the row
// cache.
void lock_pending_references();

}  // namespace mpp
