#pragma once

#include "coordinator/catalog/table_size.h"

namespace mpp {

// Measures a table for pg_relation_size() or relpages. A client may walk the table's blocks up to
// those, so TableSize::ctid_block_count also covers the transaction's own rows. Throws Error or
// PostgresError.
TableSize measure_main_fork(Relation relation, ReplicaSelection selection);

}  // namespace mpp
