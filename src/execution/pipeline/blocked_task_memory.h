#pragma once

#include <atomic>

#include "execution/memory_budget.h"

namespace mpp {

// The rows that a task holds while its sink is blocked, which a stalled client can prolong without
// limit. They count toward the query's budget. So that the running queries keep theirs, all such
// rows of a process share a quarter of its limit. Not thread-safe.
class BlockedTaskMemory {
 public:
  explicit BlockedTaskMemory(MemoryBudget& budget)
      : reservation_(budget), max_total_bytes_(budget.get_root_limit_bytes() / 4) {}
  ~BlockedTaskMemory() { release(); }

  // Returns false if the task must spill what it can.
  bool resize(size_t byte_count) {
    total_bytes_ += byte_count - reservation_.get_byte_count();
    return reservation_.resize(byte_count) && !is_exhausted();
  }
  void release() {
    if (reservation_.get_byte_count() > 0) resize(0);
  }
  [[nodiscard]] bool is_exhausted() const { return total_bytes_ > max_total_bytes_; }

 private:
  static inline std::atomic<size_t> total_bytes_ = 0;
  MemoryReservation reservation_;
  const size_t max_total_bytes_;
};

}  // namespace mpp
