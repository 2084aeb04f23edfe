#pragma once

// Some utility statements take their snapshot before they lock the tables of their query. At READ
// COMMITTED, such a query gets a new snapshot if a table has been rewritten in between, as a SELECT
// does. C-style code.

#include <absl/functional/function_ref.h>

#include "postgres/hook_calls.h"

extern "C" {
#include "executor/execdesc.h"
}

namespace mpp {

// Runs such a statement with a copy of the active snapshot, which the planner may replace. The
// stages from `next_stage` on must not use that snapshot before they plan the statement's query.
void run_with_renewable_snapshot(UtilityCall call, UtilityStage next_stage);

// Calls `plan` with `query`. If the result reads a storage that is newer than the renewable
// snapshot, renews that and plans a copy of `query`, since rows may have moved to a new partition.
PlannedStmt* plan_with_current_storages(Query* query, absl::FunctionRef<PlannedStmt*(Query*)> plan);

// A query in a stable function has its caller's snapshot, which cannot be renewed. PostgreSQL shows
// the rows of a refreshed materialized view to every snapshot. At READ COMMITTED, this therefore
// gives the latest snapshot to a query that reads only such views. Called before its executor
// starts.
void show_refreshed_rows(QueryDesc* query);

}  // namespace mpp
