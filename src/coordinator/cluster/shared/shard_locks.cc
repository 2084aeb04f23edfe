#include "coordinator/cluster/shared/shard_locks.h"

#include <bit>
#include <bitset>

#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "storage/latch.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

constexpr size_t kLockCount = size_t{2} << kShardIdBits;
// The other bits of a lock count its holders in shared mode.
constexpr uint32_t kExclusiveBit = 1U << 31;
constexpr uint32_t kRequestedBit = 1U << 30;
constexpr std::chrono::milliseconds kPollInterval{2};
// The controller holds a lock for longer only while the standby coordinator does not confirm a map.
constexpr std::chrono::seconds kLockTimeout{20};

struct RemovalRequest {
  ShardId shard_id;
  NodeIndex node_index;
  ReplicaId replica_id;
};

struct SharedLocks {
  std::array<std::atomic<uint32_t>, kLockCount> locks;
  // Increases whenever kRequestedBit is set.
  std::atomic<uint64_t> request_count;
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
} held;

size_t get_lock_index(ShardLockKind kind, ShardId shard_id) {
  return static_cast<size_t>(kind) << kShardIdBits | shard_id;
}

bool try_acquire_shared(std::atomic<uint32_t>& lock) {
  if (held.indexes.empty()) held.initial_request_count = shared->request_count;
  // A transaction that began before the request must be able to finish, because the holders that
  // the controller waits for may wait for its row locks.
  const bool predates_request = held.initial_request_count != shared->request_count;
  const uint32_t blocking_bits = kExclusiveBit | (predates_request ? 0 : kRequestedBit);
  for (uint32_t value = lock; (value & blocking_bits) == 0;) {
    if (lock.compare_exchange_weak(value, value + 1)) return true;
  }
  return false;
}

}  // namespace

void acquire_shard_lock(ShardLockKind kind, ShardId shard_id) {
  const size_t index = get_lock_index(kind, shard_id);
  if (held.is_held.test(index)) return;
  held.indexes.reserve(kLockCount);
  for (std::chrono::milliseconds waited{}; !try_acquire_shared(shared->locks[index]);
       waited += kPollInterval) {
    if (waited > kLockTimeout) {
      throw_error(sqlstate::kConnectionFailure,
                  "a change of the replicas of shard {} did not end within {} s", shard_id,
                  kLockTimeout.count());
    }
    call_postgres([] {
      WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kPollInterval.count(),
                PG_WAIT_EXTENSION);
      ResetLatch(MyLatch);
      CHECK_FOR_INTERRUPTS();
    });
  }
  held.indexes.push_back(index);
  held.is_held.set(index);
}

void release_shard_locks() noexcept {
  bool is_controller_waiting = false;
  for (const size_t index : held.indexes) {
    is_controller_waiting |= --shared->locks[index] == kRequestedBit;
    held.is_held[index] = false;
  }
  held.indexes.clear();
  if (is_controller_waiting) wake_dispatcher();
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
