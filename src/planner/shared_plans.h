#pragma once

// Subplans that are computed once and read by several SharedScanOperators.

#include "planner/cardinality.h"
#include "planner/distribution.h"

namespace mpp {

// Returns the subplan of `scan`, given the properties of the plan that it reads.
Subplan describe_shared_scan(SharedScanOperator scan, const Subplan& shared,
                             CardinalityEstimator& estimator);

// Removes the shared plans that no scan reads, and orders the others before their readers.
void order_shared_plans(QueryPlan& plan);

// Applies prune_columns() to the root, and to each shared plan with the columns that its scans
// read. Ends with order_shared_plans().
void prune_plan(QueryPlan& plan, std::vector<ColumnId> output_columns);

// Runs each shared plan in the processes that scan it, and sets the receivers of its exchanges.
// Precondition: the root has its receivers, and prune_plan() has ordered the shared plans.
void distribute_shared_plans(QueryPlan& plan);

}  // namespace mpp
