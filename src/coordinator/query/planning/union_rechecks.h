#pragma once

// PostgreSQL flattens a UNION ALL into a query that rechecks concurrently updated rows, but saves
// no row of its branches. A recheck then joins the new version with all of them, takes the first
// result, and may treat a matched row as unmatched. A union that stays a subquery has its row
// saved.

#include "postgres/hook_calls.h"

namespace mpp {

// If the statement changes or locks rows, keeps each UNION ALL a subquery, and each function with
// one a function. Conditions are still pushed into the branches. Reports errors with ereport.
PlannedStmt* plan_with_separate_unions(PlannerCall call, PlannerStage next_stage);

}  // namespace mpp
