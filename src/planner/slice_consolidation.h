#pragma once

#include "planner/optimizer_input.h"

namespace mpp {

// Moves slices with little work from all data nodes to a few of the least loaded. A repartition to
// k of n nodes takes k * n messages instead of n * n, and spares the nodes that the others wait
// for.
//
// Each chosen node does the work of a range of nodes. That keeps together all rows that were
// together, so the slice's joins and groupings need no other change.
// Precondition: the exchanges have their receivers, and the nodes their output columns.
void consolidate_slices(QueryPlan& plan, PlanNode& node, const OptimizerInput& input);

}  // namespace mpp
