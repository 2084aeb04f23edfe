#pragma once

#include <chrono>
#include <cstdint>

namespace mpp {

// Each shard has two locks. Transactions hold them in shared mode until they end, and the shard
// controller takes them in exclusive mode.
enum class ShardLockKind : uint8_t {
  // Held from the first write or row lock in the shard. Excludes a change of leader and a split.
  kWrite,
  // Held from before the followers are chosen for the vote. Excludes the addition of a replica.
  kCommit,
};

// On an operator's request, the controller holds back new transactions for long enough that those
// of up to this duration can end.
inline constexpr std::chrono::milliseconds kMaxAwaitedTransactionDuration{60000};

}  // namespace mpp
