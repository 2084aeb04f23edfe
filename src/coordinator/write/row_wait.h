#pragma once

// Waits for row locks in PostgreSQL's lock manager. All functions throw Error or PostgresError.

#include "coordinator/write/row_cache.h"
#include "engine/write_protocol.h"
#include "postgres/server.h"

extern "C" {
#include "utils/rel.h"
}

namespace mpp {

// Call before requesting the locks. A transaction that has requested many is a bulk writer, which
// is not chosen as the victim of a deadlock with a smaller transaction.
void note_row_lock_request(RowLockMode mode, size_t row_count);

// Requests the locks of a non-empty prefix of the rows, and returns its length. Only the last row
// of the prefix can be blocked, and no later row is left locked, so the caller may wait for it
// without breaking the order of `locators`. Invalidates references to the row cache.
size_t lock_next_rows(Relation relation, std::span<const int64_t> locators,
                      const RowRequest& request);

// Locks rows in ascending order, waiting for each conflict. Skips rows that are gone.
// Without a mode, only waits for the transactions that are changing the rows.
void lock_rows_in_order(Relation relation, std::vector<int64_t> locators,
                        const RowRequest& request);

inline constexpr std::string_view kDeadlockDetected = "40P01";

// While it exists, the session checks for a deadlock long before any other waiter does, so that it
// is the one whose wait fails. Does not nest.
class DeadlockVictimScope {
 public:
  DeadlockVictimScope();
  DeadlockVictimScope(const DeadlockVictimScope&) = delete;
  DeadlockVictimScope& operator=(const DeadlockVictimScope&) = delete;
  ~DeadlockVictimScope();

 private:
  int saved_timeout_ms_;
};

// A position in the queue of those who wait for one row. It is kept across retries, so that a
// waiter is not overtaken by later waiters.
class RowWaiter {
 public:
  RowWaiter(Relation relation, RowLockMode mode) : relation_(relation), mode_(mode) {}
  RowWaiter(const RowWaiter&) = delete;
  RowWaiter& operator=(const RowWaiter&) = delete;
  ~RowWaiter();

  // Returns when the request that was answered with `conflict` should be sent again.
  void wait_for_holder(ShardId shard_id, const RowResult& conflict);

 private:
  Relation relation_;
  RowLockMode mode_;
  std::optional<ItemPointerData> queue_tag_;
};

}  // namespace mpp
