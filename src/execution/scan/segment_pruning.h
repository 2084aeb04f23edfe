#pragma once

#include <deque>
#include <span>
#include <vector>

#include "execution/scan/scan_filter.h"
#include "execution/scan/top_rows.h"
#include "storage/table_snapshot.h"

namespace mpp {

// A segment that a scan must examine. It refers to the scan's TableSnapshot.
struct ScanSegment {
  const VisibleSegment* visible = nullptr;
  BoundsList bounds;
  const ShardSnapshot* shard = nullptr;
};

// Returns the segments that neither their stored bounds nor a key directory exclude, without
// opening any. The most promising ones for `thresholds` come first. `has_further_deletions` says
// that the scan omits rows that `table` has.
std::vector<ScanSegment> select_scan_segments(const TableSnapshot& table, const ScanOperator& scan,
                                              std::span<const FilterDefinition> filters,
                                              const std::deque<TopRowsThreshold>& thresholds,
                                              bool has_further_deletions = false);

}  // namespace mpp
