#pragma once

#include "host/server.h"

extern "C" {
#include "nodes/pathnodes.h"
}

namespace mpp {

// Replaces the paths of a distributed table or of a subplan's placeholder by one that reads from
// the engine. `fallback_reason` is for EXPLAIN. Host code.
void set_engine_path(PlannerInfo* root, RelOptInfo* relation, RangeTblEntry* entry,
                     const char* fallback_reason);

}  // namespace mpp
