#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "execution/scan/scan_filter.h"

namespace mpp {

// Row groups [begin_group, end_group) of one segment.
struct Morsel {
  size_t segment_index = 0;
  uint32_t begin_group = 0;
  uint32_t end_group = 0;
};

// Hands out the row groups of a table in storage order. Thread-safe. It opens a segment only when
// it reaches it, so starting a scan takes constant time.
class MorselQueue {
 public:
  explicit MorselQueue(const TableSnapshot& table) : table_(table) {}

  std::optional<Morsel> pop_morsel();
  // Drops the remaining morsels of the segment, and returns their number of row groups.
  uint32_t skip_segment(size_t segment_index);

 private:
  const TableSnapshot& table_;
  std::mutex mutex_;
  size_t segment_index_ = 0;
  uint32_t group_index_ = 0;
};

// What the readers of one scan share.
struct ScanState {
  ScanState(const OperatorContext& context, std::shared_ptr<const TableSnapshot> table_snapshot,
            std::span<const JoinFilter> join_filters);

  const ScanOperator& scan;
  const EvaluationContext& evaluation;
  OperatorCounters& counters;
  const NodeIndex node_index;
  const std::shared_ptr<const TableSnapshot> table;
  const std::vector<FilterDefinition> filters;
  // Indexes in ScanOperator::columns.
  std::vector<size_t> output_column_indexes;
  MorselQueue morsels;
};

// Takes morsels, and computes for each row group the rows that are visible and pass the filters.
class RowGroupSelector {
 public:
  explicit RowGroupSelector(ScanState& state);

  // Advances to the next row group, whose selection may be empty. Returns false at the end.
  bool select_next_group(RowSelection& selection);

  [[nodiscard]] SegmentCursor& get_cursor() { return cursor_; }
  [[nodiscard]] size_t get_segment_index() const { return morsel_.segment_index; }
  [[nodiscard]] uint32_t get_group_index() const { return group_index_; }

 private:
  // Returns false if no row of the segment can pass.
  bool begin_segment();
  void look_up_candidates();
  bool is_group_pruned();
  void select_candidates(RowSelection& selection);
  void remove_deleted_rows(RowSelection& selection) const;
  void prefetch_if_cold();
  void prefetch_groups(uint32_t begin_group, uint32_t end_group);

  ScanState& state_;
  SegmentCursor cursor_;
  std::vector<std::unique_ptr<ScanFilter>> filters_;
  // The filters that the bounds of the current row group do not decide.
  std::vector<ScanFilter*> undecided_filters_;
  Morsel morsel_{.segment_index = SIZE_MAX};
  bool is_segment_pruned_ = false;
  uint32_t group_index_ = 0;
  // If set, only these positions of the segment can pass.
  std::optional<std::vector<uint32_t>> candidate_positions_;
  std::span<const uint32_t> group_candidates_;

  bool is_segment_prefetched_ = false;
  uint64_t scanned_group_count_ = 0;
  uint64_t matched_group_count_ = 0;
};

}  // namespace mpp
