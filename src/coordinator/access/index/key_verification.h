#pragma once

// The session computes the key of a new row with the writer's role, search path and compiled
// functions. If a worker computes those of the existing rows (key_worker.h), it must also confirm
// the new keys, and that the predicate excludes the other new rows. Otherwise equal rows could have
// different keys. Functions throw Error or PostgresError.

#include <span>

#include "coordinator/access/index/conflict_index.h"

extern "C" {
#include "executor/tuptable.h"
}

namespace mpp {

// Called for the new versions of a command, which have their ctids. Precondition: the command's
// earlier rows have been passed to their indexes.
void note_unverified_rows(Relation table, CommandId command_id,
                          std::span<TupleTableSlot* const> rows);

// Called for each of these versions that PostgreSQL inserts into a checked index.
void note_unverified_key(Relation index, const IndexRow& key);

// Throws 42501 if the worker has another key for a row of this or a later command.
void verify_new_keys(CommandId first_command_id);

// Called when a transaction ends or a subtransaction aborts. Does not throw.
void discard_unverified_rows(SubTransactionId first_id);

}  // namespace mpp
