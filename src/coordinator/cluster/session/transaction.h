#pragma once

// The current transaction's part in the distributed snapshot and in two-phase commit. All functions
// throw Error or PostgresError.

#include <optional>

#include "common/shard_map.h"
#include "common/types.h"
#include "postgres/server.h"
#include "transaction/snapshot.h"

extern "C" {
#include "access/xact.h"
#include "utils/snapshot.h"
}

namespace mpp {

// Returns the leader on which the transaction has written or locked rows of the shard, if it has.
// Throws kSerializationFailure if that replica has lost the leadership since.
std::optional<ReplicaLocation> find_written_leader(ShardId shard_id);
// Makes the same check for all written shards, against a map that was read after those writes.
void check_written_leaders(const ShardMap& map);
// The same for the current map, unless an earlier call has checked that.
void check_written_leaders_in_new_map();

// Called before each use of a distributed table that is not temporary. SERIALIZABLE is refused from
// then on; a temporary table has no concurrent writers, so every isolation level holds for it.
void note_shared_table_use();

// Returns the context for reading at the MVCC `snapshot`, which stays protected from cleanup for as
// long as PostgreSQL keeps it registered or active.
TransactionContext make_current_read_context(Snapshot snapshot);
// The same, but with the snapshot of set_past_snapshot() if there is one.
TransactionContext make_read_context(Snapshot snapshot);

// Makes the transaction's reads use a retained snapshot, which the caller has pinned, and its
// writes fail.
void set_past_snapshot(std::optional<DistributedSnapshot> snapshot) noexcept;
bool is_reading_past() noexcept;

// Returns the shard's leader, after taking the shard's write lock, which defers a planned change of
// the leader until the transaction ends. Throws kSerializationFailure if the shard has been split.
ShardRoute lock_shard_leader(ShardId shard_id);

// As lock_shard_leader(), before a write or row lock in the shard. Assigns the gxid. The
// transaction can then commit only if that replica stays the leader, and with the votes of all
// listed replicas.
ShardRoute register_written_shard(ShardId shard_id);

// Returns the context for a write or row lock. Precondition: the request's shards are registered.
// A write must also call record_storage_write(), or the readers of views miss its rows.
TransactionContext make_write_context(CommandId command_id, SubTransactionId subtransaction_id);

// Waits in PostgreSQL's lock manager until `gxid` has finished or has ended a savepoint. The
// session's admission grant does not count meanwhile. If `gxid` has finished, sends its outcome to
// `node_index`, so that the node has released the row locks when the caller repeats its request.
// Returns false without waiting if `is_conditional` is true and the transaction is still running.
bool wait_for_transaction(Gxid gxid, NodeIndex node_index, bool is_conditional = false);

// Makes the commit as durable as one that has written distributed tables, regardless of
// synchronous_commit.
void require_durable_commit();

// Sets the two functions through which this module reaches the write buffers of a higher layer.
// `flush` sends the buffered writes and waits for their acknowledgement; it runs before each read
// context is made. `send_final` only sends them. A commit calls `send_final`, requests the votes
// and then calls `flush`, so that the last writes and the votes share one round trip.
void set_write_callbacks(void (*flush)(), void (*send_final)());

// The remaining functions are stages of PostgreSQL's transaction callbacks.

// Phase one.
void prepare_commit();
// Follows the commits of foreign servers, because it defers cancels. If it returns, PostgreSQL's
// commit record is the decision.
void prepare_commit_decision();
// Phase two, once the outcome is visible.
void end_transaction(bool is_committed) noexcept;
// Throws if the transaction has written or locked rows. Called for PREPARE TRANSACTION.
void refuse_prepare_transaction();
// Called before COMMIT PREPARED and ROLLBACK PREPARED, whose records precede every callback.
void prepare_two_phase_decision();
void handle_subtransaction_event(SubXactEvent event, SubTransactionId subtransaction_id);

}  // namespace mpp
