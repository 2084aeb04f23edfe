#pragma once

#include "planner/optimizer_input.h"

namespace mpp {

// Where an aggregation groups by nearly unique columns of a large dimension, aggregates by the
// foreign key first and joins the dimension afterwards. The groups are about as many, but the wide
// columns are then hashed and sent once per group instead of once per row or per node.
// Also aggregates one input of a many-to-many join, which then does not enumerate its pairs.
// Precondition: aggregates are lowered and filters are pushed down.
void aggregate_before_joins(QueryPlan& plan, PlanNode& root, const OptimizerInput& input);

}  // namespace mpp
