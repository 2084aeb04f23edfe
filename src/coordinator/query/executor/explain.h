#pragma once

#include "coordinator/query/executor/engine_scan.h"

extern "C" {
#include "commands/explain_state.h"
}

namespace mpp {

// Adds the engine's plan to the EXPLAIN output of the CustomScan. Throws Error or PostgresError.
void explain_engine_scan(CustomScanState* state, EngineScan& scan, List* ancestors,
                         ExplainState* explain);

}  // namespace mpp
