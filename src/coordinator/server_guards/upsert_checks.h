#pragma once

#include "postgres/hook_calls.h"

namespace mpp {

// Gives ON CONFLICT DO UPDATE the checks of PostgreSQL 18.7: before the statement's own condition
// sees the conflicting row, it fails unless the row passes the policies and then each view through
// which the table is written. Reports errors with ereport.
PlannedStmt* plan_with_upsert_checks(PlannerCall call, PlannerStage next_stage);

}  // namespace mpp
