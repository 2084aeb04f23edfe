#pragma once

#include "planner/optimizer_input.h"

namespace mpp {

// Moves slices with little work from all data nodes to a few of the least loaded. A repartition to
// k of n nodes takes k * n messages instead of n * n, and adds no work to the busiest nodes, which
// determine the query's duration.
//
// Each chosen node does the work of a range of nodes. Rows that would have been on one node are
// therefore still on one node, so the slice's joins and groupings need no other change.
// Precondition: the exchanges have their receivers, and the plan nodes their output columns.
void consolidate_slices(QueryPlan& plan, PlanNode& node, const OptimizerInput& input);

}  // namespace mpp
