#pragma once

#include <memory>
#include <vector>

#include "common/vector.h"

namespace mpp {

// The strings of a batch that enters an operator have at most this size, unless it has one row.
inline constexpr size_t kMaxBatchStringBytes = size_t{4} << 20;

// Finds how many rows of a batch an operator may copy. A constant or a dictionary entry counts once
// for each row that refers to it. Not thread-safe.
class BatchLimiter {
 public:
  explicit BatchLimiter(size_t limit_bytes = kMaxBatchStringBytes) : limit_bytes_(limit_bytes) {}

  // Returns the length of the longest prefix of `batch` whose strings fit the limit, and at least
  // 1. Precondition: `batch` has rows.
  uint32_t count_fitting_rows(const Batch& batch);

 private:
  // Gives an upper bound of a column's size without reading its codes, for as long as successive
  // batches have the same dictionary.
  struct DictionarySummary {
    std::weak_ptr<const Vector> dictionary;
    size_t seen_row_count = 0;
    // Unset until the seen rows have cost as much as finding it does.
    std::optional<size_t> max_length;
  };

  size_t get_upper_bound_bytes(const Vector& column, size_t column_index);

  size_t limit_bytes_;
  std::vector<DictionarySummary> summaries_;
};

}  // namespace mpp
