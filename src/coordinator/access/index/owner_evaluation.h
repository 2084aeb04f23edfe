#pragma once

// Runs the code of an index in a parallel worker as REINDEX and ANALYZE do: as the table's owner,
// in a security-restricted operation, and with the search path "pg_catalog, pg_temp". The worker
// has no temporary schema, and sends the session no message or SQLSTATE of that code.

#include <absl/functional/function_ref.h>

#include "postgres/postgres_objects.h"

namespace mpp {

// Precondition: the process has run no function of a user. Throws PostgresError if `evaluate`
// throws, or if a key may be wrong for a reason that the code has concealed. Its SQLSTATE is 42501,
// unless the server has interrupted the work.
void evaluate_as_table_owner(Relation table, Relation index, absl::FunctionRef<void()> evaluate);

// Throws if evaluate_as_table_owner() will fail, whatever happens next.
void check_owner_evaluation();

// Called when a function with a SET clause starts. Fails the evaluation if its search_path has a
// schema that the writer may use, and that PostgreSQL omits for the owner. Does nothing outside
// evaluate_as_table_owner(). C-style code.
void check_function_path();

}  // namespace mpp
