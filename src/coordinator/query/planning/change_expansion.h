#pragma once

// Replaces calls of mpp.get_changes in FROM by subqueries with a change scan. C-style code.

#include "postgres/hook_calls.h"

namespace mpp {

// Expands the calls whose arguments are constant during an execution. The other calls, and those
// that must fail, remain. Locks the tables of all calls, and raises 40001 if the statement was
// parsed with other columns. The plan cache discards the plan when the role or the function
// changes.
PlannedStmt* plan_with_change_scans(PlannerCall call, PlannerStage next_stage);

// Returns the type of the first argument of each call in `tree`.
List* list_change_row_types(Node* tree);

// Makes the plan cache repeat the parse analysis of `statement` after DDL on a table whose changes
// it reads. PostgreSQL records no dependency on the table in NULL::table_name. Raises 40001 if a
// field may have been resolved by a former name. Called after parse analysis.
void track_row_types(Query* statement);

}  // namespace mpp
