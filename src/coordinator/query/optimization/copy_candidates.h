#pragma once

#include "coordinator/derived_catalog/derived_table.h"
#include "coordinator/query/binder/bound_query.h"
#include "planner/derived/copy_candidate.h"

namespace mpp {

// Describes the usable copy `table` for the scans of its source among bound.tables, and appends the
// tables that it reads instead. Records a rejection and returns nullopt if no scan may use it.
// Throws Error or PostgresError.
std::optional<CopyCandidate> describe_copy_candidate(const DerivedTable& table, BoundQuery& bound,
                                                     Snapshot snapshot, bool may_read_log);

}  // namespace mpp
