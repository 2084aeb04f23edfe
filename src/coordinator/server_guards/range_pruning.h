#pragma once

#include "postgres/server.h"

extern "C" {
#include "nodes/pathnodes.h"
}

namespace mpp {

// If this server could prune a partition of `table` that has matching rows, replaces the table's
// key expressions by some that no condition matches. That disables pruning during planning and
// execution. Does nothing for a table without partitions. C-style code.
void guard_range_pruning(RelOptInfo* table);

}  // namespace mpp
