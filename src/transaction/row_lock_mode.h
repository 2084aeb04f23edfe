#pragma once

#include <cstdint>

namespace mpp {

// In the order of PostgreSQL's LockTupleMode, with its conflict table.
enum class RowLockMode : uint8_t { kKeyShare, kShare, kNoKeyExclusive, kExclusive };
inline constexpr int kRowLockModeCount = 4;
// No request has this mode. It marks the rows on which the holder of kExclusive has made a key
// update: one that PostgreSQL makes under FOR UPDATE, because it changes a unique key or follows
// such a lock. As a lock, the mark is rolled back, replicated and prepared with its transaction.
inline constexpr auto kKeyUpdateMode = static_cast<RowLockMode>(kRowLockModeCount);

// Mode number n conflicts with the n + 1 strongest modes: kKeyShare only with kExclusive, and
// kExclusive with all four.
constexpr bool do_lock_modes_conflict(RowLockMode left, RowLockMode right) {
  return static_cast<int>(left) + static_cast<int>(right) >= kRowLockModeCount - 1;
}

}  // namespace mpp
