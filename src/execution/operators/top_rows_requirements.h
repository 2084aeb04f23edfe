#pragma once

#include <vector>

#include "execution/operator.h"

namespace mpp {

// Returns what `node`, a sort with a limit or an aggregate of only minimums and maximums, requires
// of the scan below it. Returns nothing unless only projections are in between.
std::vector<TopRowsRequirement> derive_top_rows_requirements(const PlanNode& node);

}  // namespace mpp
