#pragma once

#include "coordinator/query/binder/bound_query.h"
#include "planner/optimizer_input.h"

namespace mpp {

// Replaces bound.plan by the executable plan. Throws Error or PostgresError, e.g. if `snapshot`
// cannot read one of the tables.
void optimize_bound_query(BoundQuery& bound, Snapshot snapshot, OptimizerOptions options = {});

}  // namespace mpp
