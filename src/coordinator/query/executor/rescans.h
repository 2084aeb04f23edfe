#pragma once

#include "postgres/server.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

// Returns whether PostgreSQL reads the rows of `node` at most once in the statement of `executor`.
// It may read any other node again, in a rescan or in EvalPlanQual's copy. C-style code.
bool is_scanned_once(const EState& executor, const Plan* node);

}  // namespace mpp
