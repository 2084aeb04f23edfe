#include "coordinator/write/row_wait.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bitset>
#include <map>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/write/lock_order.h"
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

// Locking in all shards at once needs a subtransaction, which releases the locks after a conflict.
// It is worthwhile only if locking shard by shard would take at least this many round trips.
constexpr size_t kMinParallelRunCount = 16;
// Each request returns its rows to the session.
constexpr size_t kMaxRequestRowCount = 8192;
constexpr size_t kBulkRowCount = 1000;
// PostgreSQL aborts whichever waiter checks for a deadlock first. To spare a bulk writer, it checks
// only after this multiple of deadlock_timeout, while the sessions that wait for it repeat their
// check after every deadlock_timeout.
constexpr int kBulkDeadlockTimeoutFactor = 3;

// Deadlocks on a contended row come in series, one for each transaction in its queue. For twice
// deadlock_timeout after one, waiters check this many times sooner.
constexpr int kRepeatedDeadlockTimeoutDivisor = 20;

constexpr std::string_view kDeadlockDetected = "40P01";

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

bool need_separate_requests(const TargetRow& left, const TargetRow& right) {
  return left.target != right.target ||
         get_locator_shard(left.locator) != get_locator_shard(right.locator);
}

// Returns the number of round trips that locking the rows in their order would take.
size_t count_runs(std::span<const TargetRow> rows) {
  size_t run_count = 1;
  for (size_t index = 1; index < rows.size(); ++index) {
    run_count += need_separate_requests(rows[index - 1], rows[index]) ? 1 : 0;
  }
  return run_count;
}

// Takes one round trip per target. Returns the index of the first blocked row whose request stops
// at a conflict, or else the row count.
size_t request_rows(std::span<const TargetRow> rows) {
  struct TargetRequest {
    std::vector<int64_t> locators;
    std::vector<size_t> indexes;
  };
  std::map<const LockTarget*, TargetRequest> requests;
  for (size_t index = 0; index < rows.size(); ++index) {
    TargetRequest& request = requests[rows[index].target];
    request.locators.push_back(rows[index].locator);
    request.indexes.push_back(index);
  }
  size_t blocked_index = rows.size();
  for (const auto& [target, request] : requests) {
    const size_t index =
        get_row_cache(target->relation).request_rows(request.locators, target->request);
    if (target->request.stops_at_conflict && index < request.indexes.size())
      blocked_index = std::min(blocked_index, request.indexes[index]);
  }
  return blocked_index;
}

// Locks all rows and returns their count, or locks none and returns the index of a blocked row.
size_t try_lock_in_parallel(std::span<const TargetRow> rows) {
  struct Conflict {
    size_t row_index;
  };
  try {
    run_in_subtransaction([&] {
      const size_t blocked_index = request_rows(rows);
      if (blocked_index < rows.size()) throw Conflict{blocked_index};
    });
  } catch (const Conflict& conflict) {
    return conflict.row_index;
  }
  return rows.size();
}

std::vector<TargetRow> sort_in_lock_order(const LockTarget& target,
                                          std::span<const int64_t> locators) {
  // A session that polls needs no particular order within a shard.
  const std::vector<int64_t> sort_keys =
      locators.size() > 1 && !is_polling_for_writers()
          ? read_origin_locators(*describe_table(target.relation), locators)
          : std::vector(locators.begin(), locators.end());
  std::vector<std::pair<int64_t, int64_t>> entries;
  entries.reserve(locators.size());
  for (size_t index = 0; index < locators.size(); ++index)
    entries.emplace_back(sort_keys[index], locators[index]);
  std::ranges::sort(entries);
  std::vector<TargetRow> rows;
  rows.reserve(entries.size());
  for (const auto& [sort_key, locator] : entries) rows.push_back({&target, locator});
  return rows;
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

size_t lock_next_rows(std::span<const TargetRow> rows) {
  const auto is_order_relevant = [](const TargetRow& row) {
    return row.target->request.mode && row.target->request.stops_at_conflict;
  };
  if (std::ranges::any_of(rows, is_order_relevant)) {
    while (count_runs(rows) >= kMinParallelRunCount) {
      const size_t blocked_index = try_lock_in_parallel(rows);
      if (blocked_index == rows.size()) return blocked_index;
      rows = rows.first(std::max<size_t>(blocked_index, 1));
    }
    const auto last = std::ranges::adjacent_find(rows, need_separate_requests);
    if (last != rows.end()) rows = {rows.begin(), last + 1};
  }
  return std::min(request_rows(rows) + 1, rows.size());
}

void lock_rows_in_order(const LockTarget& target, std::span<const int64_t> locators) {
  const auto& [relation, request] = target;
  const std::vector<TargetRow> rows = sort_in_lock_order(target, locators);
  if (request.mode) note_row_lock_request(*request.mode, rows.size());
  std::optional<RowWaiter> waiter;
  for (std::span<const TargetRow> remaining = rows; !remaining.empty();) {
    const size_t requested_count =
        lock_next_rows(remaining.first(std::min(remaining.size(), kMaxRequestRowCount)));
    RowCache& cache = get_row_cache(relation);
    const CachedRow* row = cache.find_row(remaining[requested_count - 1].locator);
    if (row->successor_locator != 0 && row->result.status == RowStatus::kUpdated &&
        request.is_newest_version_requested) {
      row = cache.find_row(row->successor_locator);
    }
    const bool is_blocked = row->result.status == RowStatus::kBlocked;
    if (!is_blocked || requested_count > 1) waiter.reset();
    remaining = remaining.subspan(is_blocked ? requested_count - 1 : requested_count);
    if (!is_blocked) continue;
    if (!waiter) waiter.emplace(relation, request.mode.value_or(RowLockMode::kKeyShare));
    waiter->wait_for_holder(get_locator_shard(remaining.front().locator), RowResult(row->result));
  }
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
  if (get_transaction_writes().requested_lock_count >= kBulkRowCount) {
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
    if (!queue_tag_ && can_queue(mode_) && !is_polling_for_writers()) {
      ItemPointerData tag = make_item_pointer(make_row_locator(shard_id, conflict.origin));
      call_postgres([&] { LockTuple(relation_, &tag, ExclusiveLock); });
      queue_tag_ = tag;
    }
    wait_for_writer(conflict.gxid, lock_shard_leader(shard_id).node_index);
  } catch (const Error& error) {
    if (error.get_info().sqlstate == kDeadlockDetected)
      get_shared_state().last_deadlock_time = std::chrono::steady_clock::now();
    throw;
  }
}

}  // namespace mpp
