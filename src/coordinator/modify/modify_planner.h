#pragma once

// Decides whether the data nodes apply a data-modifying statement. C-style code.

#include "postgres/hook_calls.h"

struct ExplainState;
struct PlanState;

namespace mpp {

// Puts an MppModify node above the plan of the next stage, if the data nodes can apply the
// statement.
PlannedStmt* plan_modification(PlannerCall call, PlannerStage next_stage);
// For a ModifyTable node, shows why the data nodes do not apply the statement.
void explain_modification(PlanState* node, ExplainState* explain);
// Called from _PG_init.
void initialize_modifications();

}  // namespace mpp
