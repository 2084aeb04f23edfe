#pragma once

#include "host/server.h"

extern "C" {
#include "nodes/plannodes.h"
}

namespace mpp {

// Makes the ModifyTable and LockRows nodes of a finished host plan lock the rows of distributed
// tables in batches, instead of one round trip per row. Throws Error or HostError.
void add_row_lock_batching(PlannedStmt* statement);

}  // namespace mpp
