#pragma once

#include <cstdint>

namespace mpp {

// In the order of PostgreSQL's LockTupleMode, with its conflict table.
enum class RowLockMode : uint8_t { kKeyShare, kShare, kNoKeyExclusive, kExclusive };
inline constexpr int kRowLockModeCount = 4;

// Each mode conflicts with one more of the strongest modes than its predecessor does.
constexpr bool do_lock_modes_conflict(RowLockMode left, RowLockMode right) {
  return static_cast<int>(left) + static_cast<int>(right) >= kRowLockModeCount - 1;
}

}  // namespace mpp
