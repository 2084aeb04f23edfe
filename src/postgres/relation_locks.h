#pragma once

// Relation locks for optional work, which must not make other statements fail. Functions throw
// PostgresError unless they are marked as C-style.

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "common/error.h"
#include "postgres/server.h"

extern "C" {
#include "storage/lock.h"
}

namespace mpp {

struct RelationLock {
  Oid relation_oid = InvalidOid;
  LOCKMODE mode = AccessShareLock;
};

// Takes all `locks`. It holds none of them while it waits for one, so their order cannot deadlock.
void lock_relations(std::span<const RelationLock> locks);

// The same, but returns false without the locks after lock_timeout, or once another process has
// waited for this one for 2 s. The wait causes no deadlock error. If lock_timeout expires for one
// of `required_oids`, for which the caller would only wait again, it throws PostgreSQL's error.
bool try_lock_relations(std::span<const RelationLock> locks, std::span<const Oid> required_oids);

// Takes `locks` in their order, and waits as PostgreSQL does. In a deadlock this process gets the
// error, before the deadlock_timeout of the others has expired.
void lock_relations_as_victim(std::span<const RelationLock> locks);
bool is_deadlock(const Error& error);

// Returns the descendants of the table on which this transaction has no lock. Takes none.
std::vector<Oid> list_unlocked_partitions(Oid table_oid);

// Releases each acquisition of `locks` by this transaction. The relations must not be open.
void release_locks(std::span<const RelationLock> locks);
// Releases each AccessShareLock of this transaction on the relations, which must not be open.
void release_share_locks(std::span<const Oid> relation_oids);

// C-style code. Returns whether a process waits for a lock of `pid`, optionally only of one type.
bool is_blocking_process(int pid, std::optional<LockTagType> lock_type = std::nullopt);

}  // namespace mpp
