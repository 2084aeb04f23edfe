#pragma once

#include "coordinator/derived_catalog/derived_table.h"

extern "C" {
#include "utils/snapshot.h"
}

namespace mpp {

// For a replicated view whose changes only all nodes together can compute, as after a bulk change
// or with a join of two distributed tables:
// aggregates them up to `reader` into the change log, or waits for another session that does. Each
// query would otherwise repeat that work until the next advance. Returns
// whether `reader` can now use such groups. Throws Error or PostgresError.
bool aggregate_pending_rows(const DerivedTable& view, Snapshot reader);

}  // namespace mpp
