#pragma once

// A client may read a heap table in ranges of blocks, up to its size. The ctids of a distributed
// table are not within its size, so that client would miss rows. Functions throw Error or
// PostgresError.

#include "postgres/server.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

// Throws 0A000 if a filter of the table scan ends a range of ctids at a block boundary that is not
// before the end of the table's size. Called before the first row of each run.
void check_ctid_bounds(ScanState& scan);

}  // namespace mpp
