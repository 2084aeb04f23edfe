#pragma once

#include <span>
#include <vector>

#include "storage/table/merge_policy.h"
#include "storage/table/node_store.h"

namespace mpp {

// Builds the merged segment, and possibly one of outliers. Needs no lock.
std::vector<MergedSegment> execute_merge(const MergePlan& plan, const SegmentBuilder& builder);

// Installs `outputs`; none reports a failure, which delays the next attempt. Requires the lock.
void finish_merge(NodeStore& store, const MergePlan& plan, std::span<const MergedSegment> outputs);

}  // namespace mpp
