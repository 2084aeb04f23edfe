#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "common/vector.h"
#include "execution/spill_file.h"

namespace mpp {

// Remembers the rows that a query has returned, so that another attempt can continue where a failed
// one stopped, although it produces the rows in another order. Unless the query is deterministic,
// the caller must hold back the rows of the new attempt until that has produced all returned rows
// again. If it never does, because the query is not deterministic, the two attempts cannot be
// combined.
class ReturnedRows {
 public:
  struct SpillOptions {
    SpillDirectory directory;
    // Is called during the long loops, and may throw.
    std::function<void()> check_for_interrupts;
    // The least number of rows that one pass over the file matches, whatever the memory limit.
    size_t min_pass_row_count = size_t{1} << 18;
  };
  using RowConsumer = absl::FunctionRef<void(const Batch&)>;

  // With `spill_options`, the rows beyond `max_byte_count` are remembered in a file.
  explicit ReturnedRows(size_t max_byte_count, std::optional<SpillOptions> spill_options = {})
      : max_row_count_(max_byte_count / sizeof(Fingerprint)),
        is_spill_allowed_(spill_options.has_value()),
        spill_options_(std::move(spill_options).value_or(SpillOptions())) {}

  // The rows count as matched until the next start_matching().
  void add_rows(const Batch& rows);
  [[nodiscard]] bool is_empty() const { return row_count_ == 0; }
  // False once the rows have exceeded the memory limit, and could not be written to a file.
  [[nodiscard]] bool is_complete() const { return !exceeds_memory_limit() || file_; }

  [[nodiscard]] bool exceeds_memory_limit() const { return row_count_ > max_row_count_; }

  // Marks all rows as unmatched. Precondition: is_complete().
  void start_matching();
  [[nodiscard]] bool has_unmatched_rows() const {
    return !unmatched_counts_.empty() || unmatched_file_row_count_ > 0;
  }
  // Matches each of `rows` with an identical unmatched row, and returns those without a match.
  // Precondition: the constructor got no SpillOptions.
  Batch remove_matching_rows(const Batch& rows);
  // As remove_matching_rows(), but passes the new rows to `consume` in their order, and may defer
  // that to a later call. Nothing is deferred once has_unmatched_rows() is false.
  void match_rows(const Batch& rows, RowConsumer consume);
  [[nodiscard]] bool has_deferred_rows() const { return deferred_rows_ != nullptr; }
  // Ends the deferral, after the attempt's last rows.
  void match_deferred_rows(RowConsumer consume);
  // Whether a row without a match has preceded an unmatched one, since start_matching().
  [[nodiscard]] bool has_early_new_row() const { return has_early_new_row_; }

 private:
  // A 128-bit hash of the bits of a row's values.
  using Fingerprint = std::pair<uint64_t, uint64_t>;

  using FingerprintCounts = absl::flat_hash_map<Fingerprint, size_t>;

  static std::vector<Fingerprint> compute_fingerprints(const Batch& rows);
  void hash_retained_batches();
  // Moves `fingerprints_` to `file_`.
  void spill_fingerprints();
  // Moves the fingerprints of `deferred_counts_` from the unmatched file to `unmatched_counts_`.
  void load_deferred_matches();

  const size_t max_row_count_;
  bool is_spill_allowed_;
  const SpillOptions spill_options_;
  size_t row_count_ = 0;
  bool has_early_new_row_ = false;
  // Most results are small, and are never hashed.
  std::vector<Batch> retained_batches_;
  size_t retained_byte_count_ = 0;
  std::deque<Fingerprint> fingerprints_;
  FingerprintCounts unmatched_counts_;
  // The fingerprints that precede `fingerprints_`.
  std::unique_ptr<SpillFile> file_;
  size_t file_row_count_ = 0;
  // The unmatched ones among those; null if that is all of them.
  std::unique_ptr<SpillFile> unmatched_file_;
  size_t unmatched_file_row_count_ = 0;
  std::unique_ptr<SpillFile> deferred_rows_;
  size_t deferred_row_count_ = 0;
  size_t deferred_byte_count_ = 0;
  FingerprintCounts deferred_counts_;
};

}  // namespace mpp
