#pragma once

// What a named or automatic snapshot records of the catalog, which keeps no history itself.
// Functions throw Error or PostgresError.

#include "coordinator/cluster/session/retained_snapshots.h"

extern "C" {
#include "access/htup.h"
}

namespace mpp {

// Returns RetainedSnapshot::inheritance for `snapshot`, without the changes of the current
// transaction. `xmin` is that of its DistributedSnapshot.
InheritanceLinks read_catalog_links(Snapshot snapshot, Gxid xmin);

// Returns the id of the transaction or subtransaction that has inserted a catalog row. A retained
// snapshot does not prevent freezing, which preserves only the raw xmin, so the result is too high
// for a row that is older than 2^32 transactions.
Gxid get_inserter_gxid(HeapTuple row);

// Returns whether this version of a catalog row is known to be committed in `past`. The answer is
// exact for inheritance links, primary keys and the constraints of domains. For other rows, and for
// a snapshot of release 0.3.0, it is false unless the inserter precedes every running transaction.
bool is_row_in_snapshot(HeapTuple row, const RetainedSnapshot& past);

// Raises 40001 if another transaction has changed the children of a table since `snapshot`, even if
// that was undone later, and `is_read` holds for that table. Queries read the latest children, also
// with an older snapshot, so a change scan since `snapshot` would repeat or miss their rows.
void check_children_are_unchanged(Snapshot snapshot, absl::FunctionRef<bool(Oid)> is_read);

}  // namespace mpp
