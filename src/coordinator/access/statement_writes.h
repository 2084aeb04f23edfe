#pragma once

// Completes the buffered writes of the statements that PostgreSQL's executor runs. The functions
// are stages of the executor hooks, do nothing for a statement that only reads, and report errors
// with ereport.

#include <absl/functional/function_ref.h>

#include "postgres/server.h"

extern "C" {
#include "executor/execdesc.h"
}

namespace mpp {

bool is_modification(const QueryDesc& query);

// Lists the statement in TransactionWrites::running_modifications while `run` runs.
void run_as_modification(const QueryDesc& query, absl::FunctionRef<void()> run);

// Reports conflicts before `finish` runs the AFTER triggers, and again after it has completed the
// statement's WITH queries.
void finish_statement_writes(const QueryDesc& query, absl::FunctionRef<void()> finish);

}  // namespace mpp
