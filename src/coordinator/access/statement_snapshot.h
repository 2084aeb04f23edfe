#pragma once

// Some utility statements take their snapshot before they lock the tables of their query. At READ
// COMMITTED, such a query gets a new snapshot if a table has been rewritten in between, as a SELECT
// does. C-style code.

#include <absl/functional/function_ref.h>

#include "postgres/hook_calls.h"

namespace mpp {

// Runs such a statement with a copy of the active snapshot, which the planner may replace. The
// stages from `next_stage` on must not use that snapshot before they plan the statement's query.
void run_with_renewable_snapshot(UtilityCall call, UtilityStage next_stage);

// Calls `plan` with `query`. If the result reads a storage that is newer than the renewable
// snapshot, renews that and plans a copy of `query`, since rows may have moved to a new partition.
PlannedStmt* plan_with_current_storages(Query* query, absl::FunctionRef<PlannedStmt*(Query*)> plan);

// Called before any executor starts, as for an argument of EXECUTE or an action of a rule. It may
// have a copy of the snapshot, which is therefore no longer renewable.
void note_snapshot_use();

}  // namespace mpp
