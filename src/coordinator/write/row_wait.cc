#include "coordinator/write/row_wait.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bitset>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/transaction.h"
#include "coordinator/write/transaction_writes.h"
#include "coordinator/write/writer_wait.h"
#include "host/error_boundary.h"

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

constexpr size_t kBulkRowCount = 1000;
// The host aborts whichever waiter checks for a deadlock first. Those who wait for a bulk writer
// check after every deadlock_timeout, and the bulk writer only after this many.
constexpr int kBulkDeadlockTimeoutFactor = 3;

constexpr int kVictimCheckIntervalMs = 20;

// A bulk writer holds this lock. The host's own tokens for speculative insertions are never 0.
LOCKTAG make_bulk_writer_tag(TransactionId xid) {
  LOCKTAG tag;
  SET_LOCKTAG_SPECULATIVE_INSERTION(tag, xid, 0);
  return tag;
}

bool is_bulk_writer(Gxid gxid) {
  const LOCKTAG tag = make_bulk_writer_tag(static_cast<TransactionId>(gxid));
  return call_host([&] {
    if (LockAcquire(&tag, ShareLock, false, true) == LOCKACQUIRE_NOT_AVAIL) return true;
    LockRelease(&tag, ShareLock, false);
    return false;
  });
}

TimeoutId get_deadlock_check_timeout() {
  static const TimeoutId kTimeoutId =
      call_host([] { return RegisterTimeout(USER_TIMEOUT, CheckDeadLockAlert); });
  return kTimeoutId;
}

// A transaction that upgrades its own lock must not queue behind one that waits for that lock.
// Shared requests do not queue either, since they do not exclude each other.
bool can_queue(RowLockMode mode) {
  const unsigned long weaker_modes = (1UL << static_cast<int>(mode)) - 1;
  return mode >= RowLockMode::kNoKeyExclusive &&
         (get_transaction_writes().requested_lock_modes.to_ulong() & weaker_modes) == 0;
}

}  // namespace

void note_row_lock_request(RowLockMode mode, size_t row_count) {
  // Waiters use the subtransaction's xid.
  call_host([] { GetCurrentTransactionId(); });
  TransactionWrites& writes = get_transaction_writes();
  writes.requested_lock_modes.set(static_cast<size_t>(mode));
  const bool was_bulk_writer = writes.requested_lock_count >= kBulkRowCount;
  writes.requested_lock_count += row_count;
  if (was_bulk_writer || writes.requested_lock_count < kBulkRowCount) return;
  call_host([] {
    const LOCKTAG tag = make_bulk_writer_tag(GetTopTransactionId());
    LockAcquire(&tag, ExclusiveLock, false, false);
  });
}

void lock_rows_in_order(Relation relation, std::vector<int64_t> locators,
                        const RowRequest& request) {
  std::ranges::sort(locators);
  if (request.mode) note_row_lock_request(*request.mode, locators.size());
  RowCache& cache = get_row_cache(relation);
  std::optional<RowWaiter> waiter;
  for (std::span<const int64_t> remaining = locators; !remaining.empty();) {
    const size_t blocked_index = cache.request_rows(remaining, request);
    remaining = remaining.subspan(blocked_index);
    if (remaining.empty()) break;
    if (blocked_index != 0 || !waiter) {
      waiter.emplace(relation, request.mode.value_or(RowLockMode::kKeyShare));
    }
    const CachedRow* row = cache.find_row(remaining.front());
    if (row->result.status != RowStatus::kBlocked) row = cache.find_row(row->successor_locator);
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
  }
  if (!queue_tag_ && can_queue(mode_)) {
    ItemPointerData tag = make_item_pointer(make_row_locator(shard_id, conflict.origin));
    call_host([&] { LockTuple(relation_, &tag, ExclusiveLock); });
    queue_tag_ = tag;
  }
  wait_for_writer(conflict.gxid, lock_shard_leader(shard_id).node_index);
}

}  // namespace mpp
