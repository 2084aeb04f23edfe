#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "storage/table/merge_policy.h"
#include "storage/table/node_store.h"

namespace mpp {

// Must call `build_part`, or throw to abandon the merge. May be called concurrently.
using PaceMergePart = absl::FunctionRef<void(absl::FunctionRef<void()> build_part)>;

// Builds the outputs in parts of at most one segment. Each thread of `part_runner` has the rows of
// one part in memory. Needs no lock.
std::vector<MergedSegment> execute_merge(
    const MergePlan& plan, const SegmentBuilder& builder,
    ParallelRunner& part_runner = ParallelRunner::get_serial_runner(),
    PaceMergePart pace_part = [](absl::FunctionRef<void()> build_part) { build_part(); });

// Replaces the plan's inputs by `outputs`. An empty `outputs` means that the merge has failed, and
// delays the next attempt on those inputs. Requires the store's lock.
void finish_merge(NodeStore& store, const MergePlan& plan, std::span<const MergedSegment> outputs)
    MPP_REQUIRES(store);

}  // namespace mpp
