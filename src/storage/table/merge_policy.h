#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "storage/table/table.h"

namespace mpp {

// Returns whether a merge of that many rows and decoded bytes has MergeSize::kSmall.
bool is_small_merge(uint64_t row_count, uint64_t byte_count);

struct MergePolicy {
  MergeSize size = MergeSize::kSmall;
  // Segments of similar size are merged when there are this many.
  size_t min_input_count = 4;
  // Bounds the decoded rows of one merge.
  uint64_t max_byte_count = uint64_t{128} << 20;
  // Set by VACUUM: merges whatever can be merged, and rewrites segments that have dead rows or
  // another design.
  std::optional<SegmentDesign> forced_design;
};

struct MergePlan {
  struct Input {
    SegmentId segment_id;
    std::shared_ptr<const StoredSegment> stored;
    PositionSet dead_positions;
  };

  TableId table_id;
  SegmentDesign design;
  std::vector<Input> inputs;
  // Several outputs get equally many rows, in consecutive ranges of the cluster column.
  size_t output_count = 1;
  // Whether rows that lie far from the others may go to a second segment.
  bool may_separate_outliers = false;
  // The outputs are first divided by the hashes of their keys; see key_ranges.h.
  bool divides_keys = false;
};

// Chooses segments to merge and reserves them until finish_merge(). Requires the store's lock.
std::optional<MergePlan> plan_merge(Table& table, const MergePolicy& policy);

// Returns the segments that are being merged, or that periodic merges would choose now. Requires
// the store's lock, and reserves nothing.
std::vector<SegmentId> list_merge_backlog(Table& table, uint64_t max_byte_count);

}  // namespace mpp
