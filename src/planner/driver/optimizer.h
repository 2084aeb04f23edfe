#pragma once

#include "planner/derived/derived_candidates.h"
#include "planner/optimizer_input.h"

namespace mpp {

// Turns the binder's plan into an executable one with the same root output columns: pushes filters
// down, orders joins, prunes columns, splits aggregates, sorts and limits, and adds exchanges.
//
// The input has no exchanges and no correlated references. Scans list at least the columns that are
// used. External scans have their estimated_row_count set. An order is guaranteed only for a sort
// that has nothing but filters, projections and limits between it and the root or a limit.
//
// Records in `report` which of `candidates` the plan reads.
QueryPlan optimize_plan(QueryPlan plan, OptimizerInput input, const DerivedCandidates& candidates,
                        DerivedTableReport& report);

}  // namespace mpp
