#pragma once

// Waits for the holder of a row lock. Nodes name only its top-level transaction, but ROLLBACK TO
// SAVEPOINT releases locks too, so each session publishes the subtransaction to wait for.

#include "common/types.h"
#include "transaction/snapshot.h"

namespace mpp {

// Called before the current subtransaction of `gxid` writes or locks rows. Throws PostgresError.
void note_subtransaction_write(Gxid gxid);
// Called after the nodes were told to drop the writes and locks of these subtransactions.
void note_subtransaction_rollback(Gxid gxid, SubtransactionRange range);
// Called when the innermost subtransaction ends, before PostgreSQL releases its locks.
void note_subtransaction_end();

// Returns when `gxid` may have released row locks on the node, which can be before it ends. Throws
// Error or PostgresError.
void wait_for_lock_release(Gxid gxid, NodeIndex node_index);

// Called from _PG_init.
void initialize_transaction_waits();

}  // namespace mpp
