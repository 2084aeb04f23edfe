#pragma once

#include "planner/derived/derived_candidates.h"

namespace mpp {

// Lets each aggregation in `root` read the view that makes it cheapest, if any does or `is_forced`.
// Returns whether the tree changed; it may then have column aliases.
// Precondition: aggregates are lowered, aliases are removed and filters are pushed down.
bool match_views(QueryPlan& plan, PlanNode& root, OptimizerInput& input,
                 const DerivedCandidates& candidates, DerivedTableReport& report);

}  // namespace mpp
