#pragma once

// Locks one row with the result that a heap would give. Functions throw Error or PostgresError.

#include <span>

#include "coordinator/write/row_cache.h"

extern "C" {
#include "access/tableam.h"
}

namespace mpp {

struct LockRequest {
  RowLockMode mode = RowLockMode::kExclusive;
  CommandId command_id = InvalidCommandId;
  LockWaitPolicy wait_policy = LockWaitBlock;
  // Continue with the newest version of an updated row.
  bool follows_updates = false;
  // PostgreSQL will ask for the newest version next, so the same round trip may lock it.
  bool expects_recheck = false;
  // Return TM_Updated after a key update, without waiting for the newest version.
  bool stops_at_key_update = false;
};

bool is_own_transaction(Gxid gxid);

// Returns false if `gxid` is still running. Otherwise tells its outcome to the leader of the row.
bool settle_if_finished(Gxid gxid, int64_t locator);

bool is_any_column_changed(const RowCache& cache, std::span<const ColumnNumber> columns,
                           const CachedRow& old_row, TupleTableSlot* new_slot);

// Sets `locator` to the version that the result describes. Every retry starts from the caller's
// version, because cleanup may remove the versions between it and the newest.
TM_Result lock_version(Relation relation, RowCache& cache, int64_t& locator,
                       const LockRequest& request, TM_FailureData& failure);

// As lock_version(), for a locking clause or a recheck. May overwrite `scratch_slot`.
TM_Result lock_in_mode(Relation relation, RowCache& cache, int64_t& locator,
                       const LockRequest& request, TupleTableSlot* scratch_slot,
                       TM_FailureData& failure);

// For a query that reads a storage which its transaction has replaced. That storage has the changes
// up to the rewrite, and the row's copy has the later ones. `slot` gets a ctid of the former, which
// stays valid if the rewrite is rolled back.
TM_Result lock_replaced_row(Relation relation, int64_t locator, const LockRequest& request,
                            TupleTableSlot* slot, TM_FailureData& failure);

// The lock of a table with a checked index precedes those of its rows, because a writer holds it
// while it waits for a row. Returns false if the row is skipped.
bool lock_table_before_row(Relation relation, int64_t locator, const LockRequest& request);

}  // namespace mpp
