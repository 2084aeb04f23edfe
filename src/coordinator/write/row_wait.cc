#include "coordinator/write/row_wait.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bitset>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/write/transaction_writes.h"
#include "coordinator/write/writer_wait.h"
#include "postgres/error_boundary.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/xact.h"
#include "storage/lmgr.h"
#include "storage/proc.h"
#include "storage/procarray.h"
#include "utils/timeout.h"
#include "utils/timestamp.h"
}

namespace mpp {
namespace {

// A parallel attempt costs a subtransaction, so it must save this many round trips.
constexpr size_t kMinParallelRunCount = 16;
constexpr size_t kBulkRowCount = 1000;
// PostgreSQL aborts whichever waiter checks for a deadlock first. Those who wait for a bulk writer
// check after every deadlock_timeout, and the bulk writer only after this many.
constexpr int kBulkDeadlockTimeoutFactor = 3;

// Deadlocks on a contended row come in series, one for each transaction in its queue. For twice
// deadlock_timeout after one, waiters check this many times sooner.
constexpr int kRepeatedDeadlockTimeoutDivisor = 20;

constexpr int kVictimCheckIntervalMs = 20;

// A bulk writer holds this lock. PostgreSQL's own tokens for speculative insertions are never 0.
LOCKTAG make_bulk_writer_tag(TransactionId xid) {
  LOCKTAG tag;
  SET_LOCKTAG_SPECULATIVE_INSERTION(tag, xid, 0);
  return tag;
}

bool is_bulk_writer(Gxid gxid) {
  const LOCKTAG tag = make_bulk_writer_tag(static_cast<TransactionId>(gxid));
  return call_postgres([&] {
    if (LockAcquire(&tag, ShareLock, false, true) == LOCKACQUIRE_NOT_AVAIL) return true;
    LockRelease(&tag, ShareLock, false);
    return false;
  });
}

bool is_last_deadlock_recent() {
  const std::chrono::steady_clock::time_point time = get_shared_state().last_deadlock_time;
  return std::chrono::steady_clock::now() - time < 2 * std::chrono::milliseconds(DeadlockTimeout);
}

TimeoutId get_deadlock_check_timeout() {
  static const TimeoutId kTimeoutId =
      call_postgres([] { return RegisterTimeout(USER_TIMEOUT, CheckDeadLockAlert); });
  return kTimeoutId;
}

// A transaction that upgrades its own lock must not queue behind one that waits for that lock.
// Shared requests do not queue either, since they do not exclude each other.
bool can_queue(RowLockMode mode) {
  const unsigned long weaker_modes = (1UL << static_cast<int>(mode)) - 1;
  return mode >= RowLockMode::kNoKeyExclusive &&
         (get_transaction_writes().requested_lock_modes.to_ulong() & weaker_modes) == 0;
}

// Returns the number of round trips that locking the rows shard by shard would take.
size_t count_shard_runs(std::span<const int64_t> locators) {
  size_t run_count = 1;
  for (size_t index = 1; index < locators.size(); ++index) {
    run_count +=
        get_locator_shard(locators[index]) != get_locator_shard(locators[index - 1]) ? 1 : 0;
  }
  return run_count;
}

// Locks all rows and returns their count, or locks none and returns the index of a blocked row.
size_t try_lock_in_parallel(Relation relation, std::span<const int64_t> locators,
                            const RowRequest& request) {
  struct Conflict {
    size_t row_index;
  };
  if (!request.mode) return get_row_cache(relation).request_rows(locators, request);
  try {
    run_in_subtransaction([&] {
      const size_t blocked_index = get_row_cache(relation).request_rows(locators, request);
      if (blocked_index < locators.size()) throw Conflict{blocked_index};
    });
  } catch (const Conflict& conflict) {
    return conflict.row_index;
  }
  return locators.size();
}

}  // namespace

void note_row_lock_request(RowLockMode mode, size_t row_count) {
  // Other sessions wait for this subtransaction's xid, so it must have one before it holds a row.
  call_postgres([] { GetCurrentTransactionId(); });
  TransactionWrites& writes = get_transaction_writes();
  writes.requested_lock_modes.set(static_cast<size_t>(mode));
  writes.requested_lock_count += row_count;
  if (writes.requested_lock_count < kBulkRowCount) return;
  call_postgres([] {
    const LOCKTAG tag = make_bulk_writer_tag(GetTopTransactionId());
    // The rollback of a subtransaction releases the lock, but does not lower the count.
    if (!LockHeldByMe(&tag, ExclusiveLock, false)) LockAcquire(&tag, ExclusiveLock, false, false);
  });
}

size_t lock_next_rows(Relation relation, std::span<const int64_t> locators,
                      const RowRequest& request) {
  if (!request.stops_at_conflict) {
    get_row_cache(relation).request_rows(locators, request);
    return locators.size();
  }
  while (count_shard_runs(locators) >= kMinParallelRunCount) {
    const size_t blocked_index = try_lock_in_parallel(relation, locators, request);
    if (blocked_index == locators.size()) return blocked_index;
    locators = locators.first(std::max<size_t>(blocked_index, 1));
  }
  const auto last = std::ranges::adjacent_find(locators, std::not_equal_to(), get_locator_shard);
  if (last != locators.end()) locators = {locators.begin(), last + 1};
  return std::min(get_row_cache(relation).request_rows(locators, request) + 1, locators.size());
}

void lock_rows_in_order(Relation relation, std::vector<int64_t> locators,
                        const RowRequest& request) {
  std::ranges::sort(locators);
  if (request.mode) note_row_lock_request(*request.mode, locators.size());
  std::optional<RowWaiter> waiter;
  for (std::span<const int64_t> remaining = locators; !remaining.empty();) {
    const size_t requested_count = lock_next_rows(relation, remaining, request);
    RowCache& cache = get_row_cache(relation);
    const CachedRow* row = cache.find_row(remaining[requested_count - 1]);
    if (row->successor_locator != 0 && row->result.status == RowStatus::kUpdated &&
        request.is_newest_version_requested) {
      row = cache.find_row(row->successor_locator);
    }
    const bool is_blocked = row->result.status == RowStatus::kBlocked;
    if (!is_blocked || requested_count > 1) waiter.reset();
    remaining = remaining.subspan(is_blocked ? requested_count - 1 : requested_count);
    if (!is_blocked) continue;
    if (!waiter) waiter.emplace(relation, request.mode.value_or(RowLockMode::kKeyShare));
    waiter->wait_for_holder(get_locator_shard(remaining.front()), RowResult(row->result));
  }
}

DeadlockVictimScope::DeadlockVictimScope() : saved_timeout_ms_(DeadlockTimeout) {
  enable_timeout_every(get_deadlock_check_timeout(),
                       TimestampTzPlusMilliseconds(GetCurrentTimestamp(), kVictimCheckIntervalMs),
                       kVictimCheckIntervalMs);
  DeadlockTimeout = 1;
  get_transaction_writes().is_deadlock_victim = true;
}

DeadlockVictimScope::~DeadlockVictimScope() {
  get_transaction_writes().is_deadlock_victim = false;
  DeadlockTimeout = saved_timeout_ms_;
  disable_timeout(get_deadlock_check_timeout(), false);
}

RowWaiter::~RowWaiter() {
  if (queue_tag_) UnlockTuple(relation_, &*queue_tag_, ExclusiveLock);
}

void RowWaiter::wait_for_holder(ShardId shard_id, const RowResult& conflict) {
  const TimeoutId timeout_id = get_deadlock_check_timeout();
  absl::Cleanup restore_timeouts = [timeout_id, timeout_ms = DeadlockTimeout] {
    DeadlockTimeout = timeout_ms;
    disable_timeout(timeout_id, false);
  };
  if (get_transaction_writes().is_deadlock_victim) {
    std::move(restore_timeouts).Cancel();
  } else if (get_transaction_writes().requested_lock_count >= kBulkRowCount) {
    DeadlockTimeout = std::min(DeadlockTimeout, INT_MAX / kBulkDeadlockTimeoutFactor) *
                      kBulkDeadlockTimeoutFactor;
  } else if (is_bulk_writer(conflict.gxid)) {
    enable_timeout_every(
        timeout_id, TimestampTzPlusMilliseconds(GetCurrentTimestamp(), 2 * int64{DeadlockTimeout}),
        DeadlockTimeout);
  } else if (is_last_deadlock_recent()) {
    DeadlockTimeout = std::max(DeadlockTimeout / kRepeatedDeadlockTimeoutDivisor, 1);
  }
  try {
    if (!queue_tag_ && can_queue(mode_)) {
      ItemPointerData tag = make_item_pointer(make_row_locator(shard_id, conflict.origin));
      call_postgres([&] { LockTuple(relation_, &tag, ExclusiveLock); });
      queue_tag_ = tag;
    }
    wait_for_writer(conflict.gxid, lock_shard_leader(shard_id).node_index);
  } catch (const Error& error) {
    if (error.get_info().sqlstate == kDeadlockDetected &&
        !get_transaction_writes().is_deadlock_victim)
      get_shared_state().last_deadlock_time = std::chrono::steady_clock::now();
    throw;
  }
}

}  // namespace mpp
