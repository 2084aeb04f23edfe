#pragma once

#include "coordinator/query/binder/bound_query.h"

namespace mpp {

// Returns whether the rows that a scan of `versions` sees with `snapshot` satisfy the constraints
// that the relation has now. That says nothing about its partitions or inheritance children. Throws
// PostgresError.
bool do_constraints_hold(Oid relation_oid, const VersionRange& versions, Snapshot snapshot);

// The same for the table that a reference names, and for the partitions that it scans.
bool do_reference_constraints_hold(const BoundTable& table, Snapshot snapshot);

}  // namespace mpp
