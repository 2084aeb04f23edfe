#pragma once

// The parts of CREATE INDEX CONCURRENTLY and DROP INDEX CONCURRENTLY that differ for a copy.
// C-style code.

#include "postgres/hook_calls.h"

namespace mpp {

// Creates the catalog entry of an IndexStmt whose elements are plain columns. The index has no
// entries that a writer could miss, so one transaction under ShareUpdateExclusiveLock suffices,
// also for a partitioned table, which PostgreSQL's own procedure refuses.
void create_index_concurrently(const UtilityCall& call);

// If the DropStmt names a copy, drops its storage table and commits. PostgreSQL's procedure needs a
// transaction that has written nothing.
void prepare_concurrent_drop(const UtilityCall& call);

}  // namespace mpp
