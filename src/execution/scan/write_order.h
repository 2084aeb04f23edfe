#pragma once

#include "execution/plan.h"
#include "execution/scan/segment_pruning.h"

namespace mpp {

// If `plan` writes the rows of `scan` to a table that is sorted by one of the scan's columns, sorts
// `segments` by that column's bounds, across shards. If the source is clustered by that column too,
// the new segments then hardly overlap, and need no merge.
std::vector<ScanSegment> sort_segments_for_write(const QueryPlan& plan, const ScanOperator& scan,
                                                 std::vector<ScanSegment> segments);

}  // namespace mpp
