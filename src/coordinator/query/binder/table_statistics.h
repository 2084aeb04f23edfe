#pragma once

// The optimizer's view of PostgreSQL's statistics. All functions throw Error or PostgresError.

#include "coordinator/query/binder/bound_query.h"
#include "planner/optimizer_input.h"

extern "C" {
#include "utils/rel.h"
}

namespace mpp {

// Also works for a table that was never analyzed. Returns 0 for a relation without storage.
double estimate_table_rows(Relation relation);

// Replaces bound.plan by the executable plan. Throws if `snapshot` cannot read one of the tables.
void optimize_bound_query(BoundQuery& bound, Snapshot snapshot, OptimizerOptions options = {});

}  // namespace mpp
