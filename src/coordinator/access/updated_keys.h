#pragma once

// Collects the KeyChanges of the statements that PostgreSQL's executor runs. The functions throw
// Error or PostgresError, except for the last.

#include "coordinator/write/row_cache.h"

namespace mpp {

// Returns whether the table has ON UPDATE CASCADE or a user's AFTER row trigger for updates. Their
// events fire in the order of the rows. If a row took a key before another freed it, the second
// event would also apply to the referencing rows that the first has changed.
bool has_ordered_key_triggers(Relation relation);

// Called for a version whose key the command changes, or that it moves to another partition.
void note_old_keys(Relation relation, CommandId command_id, const CachedRow& row);
// Called for the successor of that version. Ignores a row that has no such predecessor.
void note_new_keys(Relation relation, CommandId command_id, TupleTableSlot* slot);
// Called for a version that the command deletes.
void note_deleted_keys(Relation relation, CommandId command_id, int64_t locator);
// Called when the command has made all its changes.
void check_updated_keys(CommandId command_id);
// Forgets the commands of this subtransaction and its descendants.
void discard_updated_keys(SubTransactionId subtransaction_id);

}  // namespace mpp
