#pragma once

#include "planner/plan_tree.h"

namespace mpp {

// Speeds up the long ORs among the filters of `scan`, whose cost per row grows with their length.
// If each branch fixes a column, the scan gets an IN list of those values. If the branches only fix
// the same columns, as in (a, b) IN ((1, 2), (3, 4), ...), the OR becomes a semi join with its
// values.
PlanNode rewrite_disjunctions(QueryPlan& plan, PlanNode scan);

}  // namespace mpp
