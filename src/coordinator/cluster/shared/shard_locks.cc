#include "coordinator/cluster/shared/shard_locks.h"

#include <algorithm>
#include <bit>
#include <bitset>
#include <cstring>
#include <span>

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
// The other bits of a lock count its holders in shared mode.
constexpr uint32_t kExclusiveBit = 1U << 31;
constexpr uint32_t kRequestedBit = 1U << 30;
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

struct SharedLocks {
  std::array<std::atomic<uint32_t>, kLockCount> locks;
  // Increases whenever kRequestedBit is set.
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
  std::vector<size_t> indexes;
  std::bitset<kLockCount> is_held;
  // SharedLocks::request_count when the transaction took its first lock.
  uint64_t initial_request_count = 0;
  // The time of that lock, plus the time that was spent waiting for later ones.
  Clock::time_point start_time;
} held;

size_t get_lock_index(ShardLockKind kind, ShardId shard_id) {
  return static_cast<size_t>(kind) << kShardIdBits | shard_id;
}

bool try_acquire_shared(std::atomic<uint32_t>& lock, bool ignores_request) {
  if (held.indexes.empty()) held.initial_request_count = shared->request_count;
  // A transaction that began before the request must be able to finish, because the holders that
  // the controller waits for may wait for its row locks.
  const bool predates_request = held.initial_request_count != shared->request_count;
  const uint32_t blocking_bits =
      kExclusiveBit | (predates_request || ignores_request ? 0 : kRequestedBit);
  for (uint32_t value = lock; (value & blocking_bits) == 0;) {
    if (lock.compare_exchange_weak(value, value + 1)) return true;
  }
  return false;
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
void wait_for_shared_lock(std::atomic<uint32_t>& lock, ShardId shard_id) {
  std::chrono::milliseconds waited{};
  std::chrono::milliseconds waited_for_exclusive{};
  for (bool ignores_request = false; !try_acquire_shared(lock, ignores_request);) {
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
    if ((lock & kExclusiveBit) != 0) waited_for_exclusive += kPollInterval;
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
  held.indexes.reserve(kLockCount);
  if (held.indexes.empty()) held.start_time = Clock::now();
  if (!try_acquire_shared(shared->locks[index], false)) {
    const Clock::time_point wait_start_time = Clock::now();
    wait_for_shared_lock(shared->locks[index], shard_id);
    held.start_time += Clock::now() - wait_start_time;
  }
  held.indexes.push_back(index);
  held.is_held.set(index);
}

void release_shard_locks() noexcept {
  if (held.indexes.empty()) return;
  record_lock_duration();
  bool is_controller_waiting = false;
  for (const size_t index : held.indexes) {
    is_controller_waiting |= --shared->locks[index] == kRequestedBit;
    held.is_held[index] = false;
  }
  held.indexes.clear();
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

bool try_acquire_exclusive_shard_lock(ShardLockKind kind, ShardId shard_id) {
  std::atomic<uint32_t>& lock = shared->locks[get_lock_index(kind, shard_id)];
  if ((lock & kRequestedBit) == 0) {
    ++shared->request_count;
    lock |= kRequestedBit;
  }
  uint32_t value = kRequestedBit;
  return lock.compare_exchange_strong(value, kRequestedBit | kExclusiveBit) ||
         (value & kExclusiveBit) != 0;
}

void release_exclusive_shard_lock(ShardLockKind kind, ShardId shard_id) {
  shared->locks[get_lock_index(kind, shard_id)] &= ~(kRequestedBit | kExclusiveBit);
}

void release_all_exclusive_shard_locks() {
  for (std::atomic<uint32_t>& lock : shared->locks) lock &= ~(kRequestedBit | kExclusiveBit);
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
