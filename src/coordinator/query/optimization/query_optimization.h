#pragma once

#include "coordinator/derived_catalog/derived_table.h"
#include "coordinator/query/binder/bound_query.h"
#include "planner/optimizer_input.h"

namespace mpp {

// Replaces bound.plan by the executable plan. Throws Error or PostgresError, e.g. if `snapshot`
// cannot read one of the tables. Returns the views of the plan for which aggregate_pending_rows()
// may allow a plan on one node.
std::vector<DerivedTable> optimize_bound_query(BoundQuery& bound, Snapshot snapshot,
                                               OptimizerOptions options = {});

}  // namespace mpp
