#pragma once

// Replaces calls of mpp.get_changes in FROM by subqueries with a change scan. C-style code.

#include "postgres/server.h"

extern "C" {
#include "nodes/parsenodes.h"
#include "nodes/plannodes.h"
}

namespace mpp {

// Expands the calls whose arguments are constant during an execution. The other calls, and those
// that must fail, remain. Locks the tables of all calls, and raises 40001 if the statement was
// parsed with other columns. Returns the function's OID, or InvalidOid if `statement` has no call.
Oid expand_change_calls(Query* statement);

// Makes the plan cache repeat the parse analysis of `statement` after DDL on a table whose changes
// it reads. PostgreSQL records no dependency on the table in NULL::table_name. Raises 40001 if a
// field may have been resolved by a former name. Called after parse analysis.
void track_row_types(Query* statement);

// Makes the plan cache discard `plan` when the role or the function changes.
void add_change_dependencies(PlannedStmt* plan, Oid function_oid);

}  // namespace mpp
