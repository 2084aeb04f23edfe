#pragma once

// Decides when a cached broadcast (ExchangeOperator::caching) is worth sending.
//
// Each query that runs without the cached table adds up what it would have saved. The table is sent
// once that sum reaches a required fraction of the broadcast's cost. The fraction doubles whenever
// the table changes before the savings have repaid the broadcast, so a table that changes often is
// rarely sent. The history affects only speed, because the data nodes check the versions.

#include <array>
#include <atomic>
#include <cstdint>

#include "execution/plan.h"

namespace mpp {

// Lock-free and without pointers, so that all sessions can use it in shared memory. A race may lose
// an update.
class BroadcastHistory {
 public:
  // Returns whether the data nodes are believed to have the table.
  [[nodiscard]] bool is_cached(uint64_t cache_id) const;
  // Records a query that would save `saving` times the cost of the broadcast if the table were
  // cached. Returns whether that query should send it.
  bool add_forgone_saving(uint64_t cache_id, double saving);
  // Called when a query that filled or read the cache has passed its version check.
  void record_success(uint64_t cache_id, BroadcastCaching caching);
  void record_miss(uint64_t cache_id);

 private:
  static constexpr size_t kEntryCount = 1024;

  // The amounts are multiples of the cost of the broadcast.
  struct Entry {
    std::atomic<uint64_t> cache_id = 0;
    std::atomic<bool> is_cached = false;
    std::atomic<double> saving_per_query = 0;
    // The sum since the last fill or miss: of the actual savings while `is_cached`, and otherwise
    // of the savings that the queries have missed.
    std::atomic<double> total_saving = 0;
    std::atomic<double> required_saving = 0;
  };

  std::array<Entry, kEntryCount> entries_;
};

}  // namespace mpp
