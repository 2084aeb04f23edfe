#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <utility>
#include <vector>

#include "common/vector.h"

namespace mpp {

// Remembers the rows that a query has returned, so that another attempt can continue where a failed
// one stopped, although it produces the rows in another order. The caller must hold back the rows
// of the new attempt until that has produced all returned rows again. If it never does, because the
// query is not deterministic, the two attempts cannot be combined.
class ReturnedRows {
 public:
  explicit ReturnedRows(size_t max_byte_count)
      : max_row_count_(max_byte_count / sizeof(Fingerprint)) {}

  // Precondition: has_unmatched_rows() is false.
  void add_rows(const Batch& rows);
  [[nodiscard]] bool is_empty() const { return row_count_ == 0; }
  // False once the rows have exceeded the memory limit.
  [[nodiscard]] bool is_complete() const { return row_count_ <= max_row_count_; }

  // Marks all rows as unmatched. Precondition: is_complete().
  void start_matching();
  [[nodiscard]] bool has_unmatched_rows() const { return !unmatched_counts_.empty(); }
  // Matches each of `rows` with an identical unmatched row, and returns those without a match.
  Batch remove_matching_rows(const Batch& rows);
  // Whether a row without a match has preceded an unmatched one, since start_matching().
  [[nodiscard]] bool has_early_new_row() const { return has_early_new_row_; }

 private:
  // A 128-bit hash of the bits of a row's values.
  using Fingerprint = std::pair<uint64_t, uint64_t>;

  static std::vector<Fingerprint> compute_fingerprints(const Batch& rows);
  void hash_retained_batches();

  const size_t max_row_count_;
  size_t row_count_ = 0;
  bool has_early_new_row_ = false;
  // Most results are small, and are never hashed.
  std::vector<Batch> retained_batches_;
  size_t retained_byte_count_ = 0;
  std::deque<Fingerprint> fingerprints_;
  absl::flat_hash_map<Fingerprint, size_t> unmatched_counts_;
};

}  // namespace mpp
