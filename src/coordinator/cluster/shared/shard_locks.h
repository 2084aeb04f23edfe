#pragma once

// How sessions and the dispatcher's shard controller coordinate through shared memory. PostgreSQL's
// lock manager is not used, because the dispatcher must never block on a session.

#include <chrono>
#include <utility>
#include <vector>

#include "common/shard.h"
#include "engine/control/shard_lock_kind.h"

namespace mpp {

// For sessions. Takes the lock in shared mode, unless this transaction already holds it. The caller
// reads the shard map afterwards. Waits while the controller holds the lock, and throws Error or
// PostgresError if that wait times out or is cancelled.
void acquire_shard_lock(ShardLockKind kind, ShardId shard_id);
// Called at the end of every transaction, when its outcome is visible.
void release_shard_locks() noexcept;

// Asks the controller to remove a follower that did not vote, or to mark a removed replica as
// stale. The request may be lost, so a session repeats it until the map shows the change.
void request_replica_removal(ShardId shard_id, ReplicaLocation replica);

// The remaining functions are for the dispatcher's main thread.

// Returns whether the lock is now held in exclusive mode. If not, transactions that take their
// first shard lock after this call wait, so that a later call succeeds. With `is_deferrable`, they
// wait only once the transactions that outlasted the previous attempt have ended.
bool try_acquire_exclusive_shard_lock(ShardLockKind kind, ShardId shard_id, bool is_deferrable);
// Also ends an unsuccessful attempt.
void release_exclusive_shard_lock(ShardLockKind kind, ShardId shard_id);
// Returns the longest time for which a transaction that has ended recently has held its locks.
// Ignores times above kMaxAwaitedTransactionDuration.
std::chrono::milliseconds get_recent_lock_duration();
// Releases the locks of an earlier dispatcher. Precondition: its last map has been published.
void release_all_exclusive_shard_locks();
std::vector<std::pair<ShardId, ReplicaLocation>> take_replica_removal_requests();

// Called from _PG_init.
void initialize_shard_locks();

}  // namespace mpp
