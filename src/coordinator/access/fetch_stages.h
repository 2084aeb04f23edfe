#pragma once

// The stages of ExecutorRun that depend on how many rows the caller fetches. They report errors
// with ereport.

#include "postgres/hook_calls.h"

namespace mpp {

// Tells the plan's scans whether they may read ahead, and how far.
void prepare_fetch(ExecutorRunCall call);

// Attributes the failure of a fetch to the subtransaction that has created the cursor.
void track_fetch_failure(ExecutorRunCall call, ExecutorRunStage next_stage);

// Calls track_statement_run() with the effect of the plan.
void track_plan_run(ExecutorRunCall call, ExecutorRunStage next_stage);

}  // namespace mpp
