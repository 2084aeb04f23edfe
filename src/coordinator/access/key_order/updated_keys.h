#pragma once

// Collects the KeyChanges of the statements that PostgreSQL's executor runs. The functions throw
// Error or PostgresError.

#include "coordinator/write/row_cache.h"

namespace mpp {

// Returns whether the table has ON UPDATE CASCADE or a user's row trigger. They fire in the order
// of the rows. If a row took a key before another freed it, the second event would also apply to
// what the first has written for that key.
bool has_ordered_key_triggers(Relation relation);

// Called before a command that may both insert rows and free keys. A row that moves out of a heap
// partition, or one without a key, is such an insertion.
void expect_insertions(CommandId command_id);
// Called for a version whose key the command changes, or that it moves to another partition.
void note_old_keys(Relation relation, CommandId command_id, const CachedRow& row);
// Called for the successor of that version, and for each inserted row.
void note_new_keys(Relation relation, CommandId command_id, TupleTableSlot* slot);
// Called for a version that the command deletes.
void note_deleted_keys(Relation relation, CommandId command_id, int64_t locator);
// Called when the command has made all its changes.
void check_updated_keys(CommandId command_id);

}  // namespace mpp
