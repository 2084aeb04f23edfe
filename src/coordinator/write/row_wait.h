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

// A table, and what is requested for its rows.
struct LockTarget {
  Relation relation = nullptr;
  RowRequest request;
};

struct TargetRow {
  const LockTarget* target = nullptr;
  int64_t locator = 0;
};

// Makes the requests for a non-empty prefix of `rows`, and returns its length. Of the rows whose
// requests stop at a conflict, only the last of the prefix can be blocked, and no later row is left
// locked. The caller may therefore wait for it without breaking the order of `rows`. Invalidates
// references to the row cache.
size_t lock_next_rows(std::span<const TargetRow> rows);

// Locks rows in the order of lock_order.h, waiting for each conflict. Skips rows that are gone.
// Without a mode, only waits for the transactions that are changing the rows.
void lock_rows_in_order(const LockTarget& target, std::span<const int64_t> locators);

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
