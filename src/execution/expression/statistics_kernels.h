#pragma once

#include "execution/expression/kernel.h"

namespace mpp {

namespace sqlstate {
// See planner/group_pruning.h.
inline constexpr std::string_view kGroupPruningFailed = "54M04";
}  // namespace sqlstate

// The kernels of statistical aggregates, table samples, range partitioning and group pruning.
void register_statistics_kernels(KernelRegistry& registry);

}  // namespace mpp
