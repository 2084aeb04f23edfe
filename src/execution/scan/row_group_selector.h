#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <vector>

#include "execution/scan/block_consumer.h"
#include "execution/scan/morsel_queue.h"
#include "execution/scan/scan_difference.h"
#include "execution/scan/scan_filter.h"

namespace mpp {

// What the readers of one scan share.
struct ScanState {
  ScanState(const OperatorContext& context, std::shared_ptr<const TableSnapshot> table_snapshot,
            std::span<const JoinFilter> join_filters, BackgroundReads background_reads = {},
            std::span<const TopRowsRequirement> top_rows = {},
            const DifferenceRows* difference = nullptr);

  const ScanOperator& scan;
  const EvaluationContext& evaluation;
  OperatorCounters& counters;
  const std::shared_ptr<const TableSnapshot> table;
  const std::vector<FilterDefinition> filters;
  // Null unless the scan has a difference with deleted rows.
  const DifferenceRows* const deletions;
  // If there are any, a row group is skipped unless one of them needs it.
  std::deque<TopRowsThreshold> thresholds;
  // Indexes in ScanOperator::columns.
  std::vector<size_t> output_column_indexes;
  MorselQueue morsels;
  // The number of rows in the segments of `morsels`.
  uint64_t row_count = 0;
};

// Takes morsels, and computes for each row group the rows that are visible and pass the filters.
class RowGroupSelector {
 public:
  explicit RowGroupSelector(ScanState& state);

  // Makes each morsel a block. The caller must pass on all rows of a morsel before it selects a row
  // group of the next. Precondition: the scan has no thresholds.
  void set_block_consumer(BlockConsumer& consumer);
  [[nodiscard]] bool has_block_consumer() const { return consumer_ != nullptr; }

  // Advances to the next row group, whose selection may be empty. Returns kBlocked only if the scan
  // has a loader.
  ReadResult select_next_group(RowSelection& selection);

  // Lets the cache evict the columns of the current segment, which are opened again when needed.
  void release_columns();

  // Returns whether select_next_group() would stay in the current segment.
  [[nodiscard]] bool has_next_group_in_morsel() const {
    return morsel_.begin_group < morsel_.end_group;
  }
  [[nodiscard]] SegmentCursor& get_cursor() { return cursor_; }
  [[nodiscard]] size_t get_segment_index() const { return morsel_.segment_index; }
  [[nodiscard]] uint32_t get_group_index() const { return group_index_; }

 private:
  // Empties the new morsel if it is pruned, or deferred until its chunks are loaded.
  void begin_morsel();
  // Returns false if no row of the segment can pass.
  bool begin_segment();
  // Returns false if a filter rejects all its rows.
  bool bind_filters();
  [[nodiscard]] std::span<const std::unique_ptr<ScanFilter>> get_active_filters() const {
    return std::span(filters_).first(are_filters_deferred_ ? own_filter_count_ : filters_.size());
  }
  // Returns whether the bounds show that each row passes the scan's conjuncts.
  [[nodiscard]] bool is_group_unfiltered(uint32_t group_index) const;
  // See BlockConsumer.
  bool is_morsel_complete_block();
  void look_up_candidates();
  [[nodiscard]] bool is_segment_below_thresholds() const;
  bool is_group_below_thresholds(uint32_t group_index);
  bool is_group_pruned(uint32_t group_index);
  void select_candidates(RowSelection& selection);
  void apply_filters(RowSelection& selection);
  // Records that `filter` has rejected most rows of the current row group, and passed none.
  void count_lookup_miss(const FilterDefinition& filter);

  // On a busy disk, reads the missing directories of the current and the next segments at once.
  void load_directories();
  // Returns true if it has handed the rest of the segment to the loader.
  bool try_defer_morsel();
  // Returns whether so few row groups match that their output columns are best read one by one.
  [[nodiscard]] bool is_selective() const;
  // Calls `visit` for the stored columns that most row groups of the current segment need.
  void visit_needed_columns(absl::FunctionRef<void(size_t, const EncodedColumn&)> visit);
  void prefetch_output_columns();

  ScanState& state_;
  SegmentCursor cursor_;
  std::vector<std::unique_ptr<ScanFilter>> filters_;
  // The filters after this many are those that `consumer_` can apply instead.
  size_t own_filter_count_ = 0;
  BlockConsumer* consumer_ = nullptr;
  // For the current segment: the result of BlockConsumer::begin_segment(), and whether the segment
  // may then have a complete block.
  bool needs_complete_blocks_ = false;
  bool are_filters_deferred_ = false;
  // The filters that the bounds of the current row group do not decide.
  std::vector<ScanFilter*> undecided_filters_;
  std::unique_ptr<DeletedRowFilter> deleted_row_filter_;
  Morsel morsel_;
  // Null unless the current morsel was deferred.
  std::shared_ptr<const SegmentLoad> load_;
  // The segment that the cursor and the filters are bound to, or null.
  const ScanSegment* segment_ = nullptr;
  bool is_segment_pruned_ = false;
  // The filters refer to columns that release_columns() has released.
  bool are_filters_unbound_ = false;
  uint32_t group_index_ = 0;
  // If set, only these positions of the segment can pass.
  std::optional<std::vector<uint32_t>> candidate_positions_;
  std::span<const uint32_t> group_candidates_;
  std::vector<RowGroupLookup> lookups_;
  // Only these row groups of the segment can pass.
  RowGroupSet candidate_groups_;
  uint64_t scanned_group_count_ = 0;
  uint64_t matched_group_count_ = 0;
};

}  // namespace mpp
