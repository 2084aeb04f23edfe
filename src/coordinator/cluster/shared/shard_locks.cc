#include "coordinator/cluster/shared/shard_locks.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <bit>
#include <bitset>
#include <cstring>
#include <span>

#include "common/fault_point.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "miscadmin.h"
#include "storage/latch.h"
#include "storage/lock.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kLockCount = size_t{2} << kShardIdBits;
constexpr std::chrono::milliseconds kPollInterval{2};
// The controller holds a lock for longer only while the standby coordinator does not confirm a map.
constexpr std::chrono::seconds kLockTimeout{20};
constexpr auto kRequestTimeout = 2 * kMaxAwaitedTransactionDuration;
constexpr std::chrono::seconds kDeadlockCheckInterval{2};
// The controller's first attempts cover shorter transactions anyway.
constexpr std::chrono::seconds kMinRecordedDuration{1};

struct RemovalRequest {
  ShardId shard_id;
  NodeIndex node_index;
  ReplicaId replica_id;
};

struct LockState {
  [[nodiscard]] bool is_request_active() const {
    return is_requested && (!is_deferrable || overdue_count == 0);
  }

  // The transactions that hold the lock in shared mode.
  uint64_t holder_count : 20;
  // Those of them that have outlasted the controller's previous attempt.
  uint64_t overdue_count : 20;
  // Increases at the end of each attempt, so a holder can tell whether it is overdue.
  uint64_t attempt_number : 21;
  bool is_requested : 1;
  bool is_deferrable : 1;
  bool is_exclusive : 1;
};
using ShardLock = std::atomic<LockState>;
static_assert(ShardLock::is_always_lock_free);

struct SharedLocks {
  std::array<ShardLock, kLockCount> locks;
  // Increases whenever a request becomes active.
  std::atomic<uint64_t> request_count;
  // See get_recent_lock_duration(). A race between two sessions only loses one measurement.
  std::atomic<Clock::duration> recent_duration;
  std::atomic<Clock::time_point> recent_duration_expiry;
  // Each is 0 or the bits of a RemovalRequest.
  std::array<std::atomic<uint64_t>, 128> removal_requests;
};

SharedLocks* shared;

// The shared locks of this session's transaction.
struct HeldLocks {
  // The index of each lock, and its attempt_number when it was taken.
  std::vector<std::pair<size_t, uint64_t>> entries;
  std::bitset<kLockCount> is_held;
  // SharedLocks::request_count when the transaction took its first lock.
  uint64_t initial_request_count = 0;
  // The time of that lock, plus the time that was spent waiting for later ones.
  Clock::time_point start_time;
} held;

size_t get_lock_index(ShardLockKind kind, ShardId shard_id) {
  return static_cast<size_t>(kind) << kShardIdBits | shard_id;
}

// Applies `change` atomically, and returns the new state. It may call `change` several times.
LockState update_lock(ShardLock& lock, absl::FunctionRef<void(LockState&)> change) {
  for (LockState old_state = lock;;) {
    LockState new_state = old_state;
    change(new_state);
    if (lock.compare_exchange_weak(old_state, new_state)) return new_state;
  }
}

void end_attempt(LockState& state) {
  state = {.holder_count = state.holder_count,
           .overdue_count = state.holder_count,
           .attempt_number = state.attempt_number + uint64_t{1}};
}

bool try_acquire_shared(size_t index, bool ignores_request) {
  if (held.entries.empty()) held.initial_request_count = shared->request_count;
  // A transaction that began before the request must be able to finish, because the holders that
  // the controller waits for may wait for its row locks.
  ignores_request |= held.initial_request_count != shared->request_count;
  bool is_acquired = false;
  const LockState new_state = update_lock(shared->locks[index], [&](LockState& state) {
    is_acquired = !state.is_exclusive && (ignores_request || !state.is_request_active());
    if (is_acquired) ++state.holder_count;
  });
  if (!is_acquired) return false;
  held.entries.emplace_back(index, uint64_t{new_state.attempt_number});
  held.is_held.set(index);
  return true;
}

// Returns whether another session waits for a lock of PostgreSQL that this one holds. That includes
// the waits for distributed rows.
bool is_blocking_another_session() {
  LockData* data = call_postgres(GetLockStatusData);
  const std::span locks(data->locks, data->nelements);
  const bool is_blocking = std::ranges::any_of(locks, [&](const LockInstanceData& own) {
    return own.pid == MyProcPid && std::ranges::any_of(locks, [&](const LockInstanceData& other) {
             return other.waitLockMode != NoLock &&
                    std::memcmp(&own.locktag, &other.locktag, sizeof(LOCKTAG)) == 0;
           });
  });
  pfree(data->locks);
  pfree(data);
  return is_blocking;
}

// A transaction that blocks another passes the controller's request, which may be waiting for that
// other one.
void wait_for_shared_lock(size_t index, ShardId shard_id) {
  hit_fault_point("shard_lock_before_wait");
  std::chrono::milliseconds waited{};
  std::chrono::milliseconds waited_for_exclusive{};
  for (bool ignores_request = false; !try_acquire_shared(index, ignores_request);) {
    if (waited_for_exclusive > kLockTimeout || waited > kRequestTimeout) {
      throw_error(sqlstate::kConnectionFailure,
                  "a change of the replicas of shard {} did not end within {} s", shard_id,
                  waited.count() / 1000);
    }
    call_postgres([] {
      WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kPollInterval.count(),
                PG_WAIT_EXTENSION);
      ResetLatch(MyLatch);
      CHECK_FOR_INTERRUPTS();
    });
    waited += kPollInterval;
    if (shared->locks[index].load().is_exclusive) waited_for_exclusive += kPollInterval;
    if (!ignores_request && (waited % kDeadlockCheckInterval).count() == 0)
      ignores_request = is_blocking_another_session();
  }
}

void record_lock_duration() {
  const Clock::time_point now = Clock::now();
  const Clock::duration duration = now - held.start_time;
  if (duration < kMinRecordedDuration || duration > kMaxAwaitedTransactionDuration ||
      duration < get_recent_lock_duration()) {
    return;
  }
  shared->recent_duration = duration;
  shared->recent_duration_expiry = now + kMaxAwaitedTransactionDuration;
}

}  // namespace

void acquire_shard_lock(ShardLockKind kind, ShardId shard_id) {
  const size_t index = get_lock_index(kind, shard_id);
  if (held.is_held.test(index)) return;
  held.entries.reserve(kLockCount);
  if (held.entries.empty()) held.start_time = Clock::now();
  if (try_acquire_shared(index, false)) return;
  const Clock::time_point wait_start_time = Clock::now();
  wait_for_shared_lock(index, shard_id);
  held.start_time += Clock::now() - wait_start_time;
}

void release_shard_locks() noexcept {
  if (held.entries.empty()) return;
  record_lock_duration();
  bool is_controller_waiting = false;
  for (const auto& [index, attempt_number] : held.entries) {
    bool was_request_active = false;
    const LockState new_state = update_lock(shared->locks[index], [&](LockState& state) {
      was_request_active = state.is_request_active();
      --state.holder_count;
      if (state.attempt_number != attempt_number) --state.overdue_count;
    });
    if (!was_request_active && new_state.is_request_active()) ++shared->request_count;
    is_controller_waiting |= new_state.is_requested && new_state.holder_count == 0;
    held.is_held[index] = false;
  }
  held.entries.clear();
  if (is_controller_waiting) wake_dispatcher();
}

std::chrono::milliseconds get_recent_lock_duration() {
  if (Clock::now() > shared->recent_duration_expiry.load()) return {};
  return std::chrono::floor<std::chrono::milliseconds>(shared->recent_duration.load());
}

void request_replica_removal(ShardId shard_id, ReplicaLocation replica) {
  const auto request =
      std::bit_cast<uint64_t>(RemovalRequest{shard_id, replica.node_index, replica.replica_id});
  for (std::atomic<uint64_t>& slot : shared->removal_requests) {
    uint64_t value = 0;
    if (slot.compare_exchange_strong(value, request)) return wake_dispatcher();
    if (value == request) return;
  }
}

bool try_acquire_exclusive_shard_lock(ShardLockKind kind, ShardId shard_id, bool is_deferrable) {
  ShardLock& lock = shared->locks[get_lock_index(kind, shard_id)];
  const auto request_lock = [&](LockState& state) {
    state.is_requested = true;
    state.is_deferrable = is_deferrable;
    state.is_exclusive = state.holder_count == 0;
  };
  if (const LockState state = lock;
      !state.is_requested || (!is_deferrable && !state.is_request_active())) {
    ++shared->request_count;
  }
  return update_lock(lock, request_lock).is_exclusive;
}

void release_exclusive_shard_lock(ShardLockKind kind, ShardId shard_id) {
  update_lock(shared->locks[get_lock_index(kind, shard_id)], end_attempt);
}

void release_all_exclusive_shard_locks() {
  for (ShardLock& lock : shared->locks) update_lock(lock, end_attempt);
}

std::vector<std::pair<ShardId, ReplicaLocation>> take_replica_removal_requests() {
  std::vector<std::pair<ShardId, ReplicaLocation>> requests;
  for (std::atomic<uint64_t>& slot : shared->removal_requests) {
    if (slot == 0) continue;
    const auto request = std::bit_cast<RemovalRequest>(slot.exchange(0));
    requests.push_back({request.shard_id, {request.node_index, request.replica_id}});
  }
  return requests;
}

void initialize_shard_locks() {
  add_shared_memory(
      "mpp shard locks", [] { return sizeof(SharedLocks); },
      [](void* memory) { shared = new (memory) SharedLocks; });
}

}  // namespace mpp
