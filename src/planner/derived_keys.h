#pragma once

#include "planner/plan_tree.h"

namespace mpp {

// Removes the keys of `grouping`, the operator of `node`, that the projections directly below it
// compute from its other keys. Returns the projection that computes them for each group instead.
// At least one key remains.
ProjectOperator remove_derived_keys(AggregateOperator& grouping, PlanNode& node);

}  // namespace mpp
