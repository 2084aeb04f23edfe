#pragma once

#include <optional>

#include "coordinator/analysis/postgres_tree.h"
#include "execution/expression/range_map.h"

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

// The same route as an array, which is much cheaper to send and compile for many partitions.
struct RangeRoute {
  AttrNumber key_column = 0;
  RangeMap partition_oids;
  Oid null_partition_oid = InvalidOid;
};

// Returns nullopt unless `table` has one level of ranges of one integer, date or timestamp column.
// Throws PostgresError.
std::optional<RangeRoute> describe_range_route(Relation table);

}  // namespace mpp
