#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>
#include <vector>

#include "execution/scan/scan_filter.h"
#include "execution/scan/segment_loader.h"

namespace mpp {

// Row groups [begin_group, end_group) of one segment.
struct Morsel {
  size_t segment_index = 0;
  uint32_t begin_group = 0;
  uint32_t end_group = 0;
};

// Hands out the row groups of a table in storage order, from `first_segment_index` around to the
// segment before it. Thread-safe. It opens a segment only when it reaches it, so starting a scan
// takes constant time.
class MorselQueue {
 public:
  MorselQueue(const TableSnapshot& table, size_t first_segment_index)
      : table_(table),
        first_segment_index_(first_segment_index),
        segment_index_(table.segments.empty() ? std::nullopt : std::optional(first_segment_index)) {
  }

  // Returns nullopt for the scan's last segment.
  [[nodiscard]] std::optional<size_t> get_next_segment_index(size_t segment_index) const;
  std::optional<Morsel> pop_morsel();
  // Drops the remaining morsels of the segment, and returns their number of row groups.
  uint32_t skip_segment(size_t segment_index);

 private:
  const TableSnapshot& table_;
  const size_t first_segment_index_;
  std::mutex mutex_;
  std::optional<size_t> segment_index_;
  uint32_t group_index_ = 0;
};

// What the readers of one scan share.
struct ScanState {
  ScanState(const OperatorContext& context, std::shared_ptr<const TableSnapshot> table_snapshot,
            std::span<const JoinFilter> join_filters, BackgroundReads background_reads = {});

  const ScanOperator& scan;
  const EvaluationContext& evaluation;
  OperatorCounters& counters;
  const NodeIndex node_index;
  const std::shared_ptr<const TableSnapshot> table;
  const std::vector<FilterDefinition> filters;
  // Indexes in ScanOperator::columns.
  std::vector<size_t> output_column_indexes;
  const BackgroundReads background_reads;
  MorselQueue morsels;

  std::mutex loads_mutex;
  // By the index of each segment that was or is being examined; null unless chunks are missing.
  absl::flat_hash_map<size_t, std::shared_ptr<SegmentLoad>> loads;
};

// Takes morsels, and computes for each row group the rows that are visible and pass the filters.
class RowGroupSelector {
 public:
  explicit RowGroupSelector(ScanState& state);

  // Advances to the next row group, whose selection may be empty. Returns kBlocked only if the scan
  // has a loader.
  ReadResult select_next_group(RowSelection& selection);

  [[nodiscard]] SegmentCursor& get_cursor() { return cursor_; }
  [[nodiscard]] size_t get_segment_index() const { return morsel_.segment_index; }
  [[nodiscard]] uint32_t get_group_index() const { return group_index_; }

 private:
  // Returns false if no row of the segment can pass.
  bool begin_segment();
  void apply_filters(RowSelection& selection);
  void look_up_candidates();
  bool is_group_pruned();
  void select_candidates(RowSelection& selection);

  // Returns the current segment's load, which the first reader to ask starts, or null.
  std::shared_ptr<SegmentLoad> request_segment(bool includes_output_columns);
  void request_next_segments();
  // Returns null if nothing is missing from memory.
  std::shared_ptr<SegmentLoad> plan_load(uint32_t first_group, uint32_t end_group,
                                         bool includes_output_columns);
  void start_load(const std::shared_ptr<SegmentLoad>& load) const;
  void request_morsel();
  bool is_waiting_for_disk();
  void prefetch_output_columns();
  [[nodiscard]] bool do_many_groups_match() const;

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

  // The latest load for the current morsel, or null if its chunks were in memory.
  std::shared_ptr<SegmentLoad> load_;
  bool has_found_missing_chunks_ = false;
  bool is_morsel_requested_ = false;
  bool are_next_segments_requested_ = false;
  uint64_t scanned_group_count_ = 0;
  uint64_t matched_group_count_ = 0;
};

}  // namespace mpp
