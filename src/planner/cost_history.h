#pragma once

// Corrects the estimated cost of a plan by what earlier plans of the same shape have used.

#include <array>
#include <atomic>
#include <chrono>
#include <optional>

#include "execution/plan.h"

namespace mpp {

// Returns the estimated rows of all operators.
double sum_estimated_rows(const QueryPlan& plan);

// Returns a hash of the plan's operators, tables, columns and functions, and of the magnitude of
// its estimated rows. Plans that differ only in constants of a similar selectivity have one shape.
uint64_t hash_plan_shape(const QueryPlan& plan);

// A moving average of the processor time of recent shapes. It is lock-free and may be in shared
// memory. Concurrent updates may overwrite each other, and a new shape may displace another.
class CostHistory {
 public:
  [[nodiscard]] std::optional<std::chrono::nanoseconds> find_time(uint64_t shape) const;
  // A query that was stopped early gives only a lower bound, which can raise a known average.
  void record_time(uint64_t shape, std::chrono::nanoseconds time, bool is_lower_bound);

 private:
  struct alignas(8) Entry {
    // 0 in an unused entry.
    uint32_t tag;
    // The average is geometric, so that one run on a cold cache changes it little.
    float log_nanoseconds;
  };
  static_assert(std::atomic<Entry>::is_always_lock_free);
  static constexpr size_t kSetCount = 4096;
  static constexpr size_t kEntriesPerSet = 4;

  std::array<std::array<std::atomic<Entry>, kEntriesPerSet>, kSetCount> sets_{};
};

}  // namespace mpp
