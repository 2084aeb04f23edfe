#pragma once

#include "postgres/server.h"
#include "transaction/row_lock_mode.h"

extern "C" {
#include "executor/execdesc.h"
}

namespace mpp {

// Makes the query's ModifyTable and LockRows nodes lock and fetch the rows of distributed tables in
// batches, instead of one round trip per row. `is_run_to_completion` tells whether the caller will
// consume every row. Idempotent. Reports errors with ereport.
void install_row_prefetch(QueryDesc* query, bool is_run_to_completion);

// The same for the ModifyTable node below MppModify, which will run to completion. It has
// not run, and the memory context is the executor's.
void install_modification_prefetch(PlanState* node);

// Returns the strongest mode in which `node` locks a row of `table`. Throws PostgresError.
RowLockMode choose_lock_mode(ModifyTableState* node, ResultRelInfo* table);

}  // namespace mpp
