#pragma once

#include "planner/optimizer_input.h"
#include "planner/plan_tree.h"

namespace mpp {

// Removes each left join that has at most one match per row and whose right columns are unused, as
// views often have. Precondition: the plan is pruned; it is again afterwards.
void remove_unused_joins(QueryPlan& plan, const OptimizerInput& input);

}  // namespace mpp
