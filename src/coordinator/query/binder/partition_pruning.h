#pragma once

#include "coordinator/query/postgres_tree.h"

extern "C" {
#include "utils/rel.h"
}

namespace mpp {

// Returns the OIDs of the partitioned `table` and of its descendants that can have rows for which
// the conjuncts `restrictions` hold, and locks them. Their Vars are of range table entry 1. Throws
// PostgresError.
List* list_matching_partitions(Relation table, List* restrictions);

}  // namespace mpp
