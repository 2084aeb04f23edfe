#pragma once

// PostgreSQL's sort is not stable. On heap tables, a sorted subquery keeps its order because the
// planner proves a later sort redundant, or groups by hashing. For a placeholder, the planner has
// neither the equalities nor the statistics for those decisions, and may sort. C-style code.

#include "postgres/server.h"

extern "C" {
#include "nodes/plannodes.h"
}

namespace mpp {

// Appends the input's row number to the keys of each sort in `statement` whose input has an order.
void stabilize_sorts(PlannedStmt* statement);

}  // namespace mpp
