#pragma once

// The current transaction's part in the distributed snapshot and in two-phase commit. All functions
// throw Error or HostError.

#include <functional>
#include <optional>
#include <span>

#include "common/shard.h"
#include "common/types.h"
#include "host/server.h"
#include "transaction/snapshot.h"

extern "C" {
#include "utils/snapshot.h"
}

namespace mpp {

// Returns the leader on which the transaction has written or locked rows of the shard, if it has.
std::optional<ReplicaLocation> find_written_leader(ShardId shard_id);

// Returns the context for reading at the MVCC `snapshot`, which stays protected from cleanup for as
// long as the host keeps it registered or active. Refuses SERIALIZABLE.
TransactionContext make_read_context(Snapshot snapshot);

// Returns the context for a write or row lock, and makes the nodes participants of the commit.
// Assigns the gxid first.
TransactionContext make_write_context(std::span<const NodeIndex> node_indexes, CommandId command_id,
                                      SubTransactionId subtransaction_id);

// Waits in the host's lock manager, without an admission grant, until `gxid` has finished or has
// ended a savepoint. If it has finished, sends its outcome to the node, ahead of the caller's
// retry. Returns false without waiting if `is_conditional` and the transaction is still running.
bool wait_for_transaction(Gxid gxid, NodeIndex node_index, bool is_conditional = false);

// Sets the function that sends buffered writes and waits for their acknowledgement. It runs before
// every read context is made, and before phase one.
// The commit calls `send_final` before it requests the votes, and `flush` after that.
void set_write_callbacks(void (*flush)(), void (*send_final)());

// Called from _PG_init.
void initialize_transactions();

}  // namespace mpp
