#pragma once

#include <cstdint>

namespace mpp {

// In the order of PostgreSQL's LockTupleMode, with its conflict table.
enum class RowLockMode : uint8_t { kKeyShare, kShare, kNoKeyExclusive, kExclusive };
inline constexpr int kRowLockModeCount = 4;

// Mode number n conflicts with the n + 1 strongest modes: kKeyShare only with kExclusive, and
// kExclusive with all four.
constexpr bool do_lock_modes_conflict(RowLockMode left, RowLockMode right) {
  return static_cast<int>(left) + static_cast<int>(right) >= kRowLockModeCount - 1;
}

}  // namespace mpp
