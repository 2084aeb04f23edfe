#pragma once

#include <functional>
#include <span>
#include <vector>

#include "storage/table/merge_policy.h"
#include "storage/table/node_store.h"

namespace mpp {

// Builds the outputs, with the rows of one in memory at a time, and calls `pause` between them.
// That may throw to abandon the merge. Needs no lock.
std::vector<MergedSegment> execute_merge(
    const MergePlan& plan, const SegmentBuilder& builder,
    const std::function<void()>& pause = [] {});

// Replaces the plan's inputs by `outputs`. An empty `outputs` means that the merge has failed, and
// delays the next attempt on those inputs. Requires the store's lock.
void finish_merge(NodeStore& store, const MergePlan& plan, std::span<const MergedSegment> outputs)
    MPP_REQUIRES(store);

}  // namespace mpp
