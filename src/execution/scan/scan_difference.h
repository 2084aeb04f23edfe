#pragma once

// Applies a ScanDifference. Its inserted rows become further segments of the table, so that every
// filter treats them like stored rows. Its deleted rows are removed from each row group's
// selection.

#include <atomic>
#include <memory>
#include <vector>

#include "execution/scan/scan_filter.h"

namespace mpp {

// The rows of a difference in one process. Immutable.
class DifferenceRows {
 public:
  // `batches` have the columns of `scan`, followed by the sign.
  DifferenceRows(const ScanOperator& scan, std::span<const Batch> batches);
  DifferenceRows(const DifferenceRows&) = delete;
  ~DifferenceRows() { total_bytes_ -= byte_count_; }

  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  // Returns the sum of get_byte_count() in this process.
  [[nodiscard]] static size_t get_total_bytes() { return total_bytes_; }

  // Returns `table` with the inserted rows, as a shard with kInvalidShardId.
  [[nodiscard]] std::shared_ptr<const TableSnapshot> add_inserted_rows(
      std::shared_ptr<const TableSnapshot> table) const;
  [[nodiscard]] bool has_deleted_rows() const { return deleted_identities_.row_count > 0; }

 private:
  friend class DeletedRowFilter;

  void store_inserted_rows(const ScanOperator& scan, const Batch& rows);
  void index_deleted_rows();
  void store_locating_columns(const ScanOperator& scan, const Batch& rows);
  // `hash` is the hash_keys() of that row.
  [[nodiscard]] bool is_deleted(const Batch& identities, uint32_t row, uint64_t hash) const;

  static inline std::atomic<size_t> total_bytes_ = 0;
  size_t byte_count_ = 0;
  ShardSnapshot inserted_rows_;
  // Indexes in ScanOperator::columns.
  std::vector<size_t> identity_indexes_;
  Batch deleted_identities_;
  // The hash and the index of each of those rows, ascending; empty if `are_candidates_deleted_`.
  std::vector<std::pair<uint64_t, uint32_t>> deleted_hashes_;
  // Passes at least the deleted rows. It tests the identity column with the most distinct values.
  FilterDefinition candidate_filter_;
  // Whether it passes no other rows.
  bool are_candidates_deleted_ = false;
  // The distinct deleted values of that column, ascending; empty unless they are plain integers.
  std::vector<int64_t> deleted_integers_;
  // By scan column: its value in each deleted row, to compare with the bounds of row groups. Empty
  // unless the deleted rows are few, and the values are plain integers without a NULL.
  std::vector<std::vector<int64_t>> locating_columns_;
};

// One reader's state for removing the deleted rows of a difference from stored segments.
class DeletedRowFilter {
 public:
  // `filters` are those of the scan. Precondition: difference.has_deleted_rows().
  DeletedRowFilter(const DifferenceRows& difference, std::span<const FilterDefinition> filters,
                   const EvaluationContext& evaluation);

  void begin_segment() { is_segment_bound_ = false; }
  // Precondition: `selection` is not empty.
  void apply(SegmentCursor& cursor, uint32_t group_index, RowSelection& selection);

 private:
  // Returns false if the bounds of the filtered columns exclude each deleted row.
  bool may_have_deleted_rows(SegmentCursor& cursor, uint32_t group_index);
  // Returns false, with no effect, unless few deleted integers are within the row group's bounds.
  bool try_compare_integers(SegmentCursor& cursor, uint32_t group_index, RowSelection& selection);
  void remove_deleted_candidates(SegmentCursor& cursor, uint32_t group_index,
                                 RowSelection& selection);

  const DifferenceRows& difference_;
  // The locating columns that the scan's filters read, whose bounds are therefore in the cache.
  std::vector<size_t> locating_indexes_;
  // By deleted row: whether it is within the bounds that have been compared so far.
  std::vector<uint8_t> are_rows_within_bounds_;
  ScanFilter candidate_filter_;
  bool is_segment_bound_ = false;
  RowSelection candidates_;
};

}  // namespace mpp
