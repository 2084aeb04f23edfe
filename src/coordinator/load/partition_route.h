#pragma once

#include "coordinator/query/postgres_tree.h"

extern "C" {
#include "utils/rel.h"
}

namespace mpp {

// Returns a bigint expression, over the columns of range table entry 1, for the OID of a row's leaf
// partition. For a row without a partition, its value is the OID of `table` itself. The expression
// is a binary search in the bounds, and locks no leaf partition.
//
// Returns null if a level is partitioned by hash. Reports errors with ereport.
Node* make_partition_route(Relation table);

}  // namespace mpp
