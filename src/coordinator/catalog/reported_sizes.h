#pragma once

// Remembers the sizes of distributed tables that clients have read. A table may grow while a client
// walks its blocks up to such a size. The functions throw Error or PostgresError.

#include "coordinator/catalog/table_size.h"

namespace mpp {

// Called from _PG_init.
void initialize_reported_sizes();

// Called with a result of pg_relation_size() and its relatives, or with a new value of relpages.
void note_reported_size(StorageId storage_id, uint64_t byte_count);

// Returns the lower of the last sizes that were reported to this session and to any session.
// Without either, returns the lower of `current_size` and relpages.
uint64_t find_known_byte_count(Relation relation, const TableSize& current_size);

}  // namespace mpp
