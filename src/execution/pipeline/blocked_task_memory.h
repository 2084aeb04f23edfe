#pragma once

#include <atomic>

#include "execution/memory_budget.h"

namespace mpp {

// The rows that a blocked task or a local queue holds, which a stalled client can prolong without
// limit. They count toward the query's budget. So that the running queries keep theirs, all such
// rows of a process share a quarter of its limit. Not thread-safe.
class BlockedTaskMemory {
 public:
  explicit BlockedTaskMemory(MemoryBudget& budget) : reservation_(budget) {}
  ~BlockedTaskMemory() { release(); }

  void resize(size_t byte_count) {
    total_bytes_ += byte_count - reservation_.get_byte_count();
    reservation_.resize(byte_count);
  }
  void release() {
    if (reservation_.get_byte_count() > 0) resize(0);
  }
  [[nodiscard]] size_t get_byte_count() const { return reservation_.get_byte_count(); }
  [[nodiscard]] static size_t get_total_bytes() { return total_bytes_; }
  [[nodiscard]] static bool is_exhausted(const MemoryBudget& budget) {
    return total_bytes_ > budget.get_root_limit_bytes() / 4;
  }

 private:
  static inline std::atomic<size_t> total_bytes_ = 0;
  MemoryReservation reservation_;
};

}  // namespace mpp
