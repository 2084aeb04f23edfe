#pragma once

#include "postgres/hook_calls.h"

namespace mpp {

// Runs REFRESH, COPY and SECURITY LABEL on an incremental view, refuses the statements that need
// rows in the view itself, and passes on any other. Reports errors with ereport.
void run_view_statement(UtilityCall call, UtilityStage next_stage);

}  // namespace mpp
