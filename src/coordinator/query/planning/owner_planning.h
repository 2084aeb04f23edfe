#pragma once

#include <absl/functional/function_ref.h>

#include "postgres/server.h"

struct PlannedStmt;
struct Query;

namespace mpp {

// COPY of a distributed table runs as a query, and PostgreSQL's planner evaluates the expressions
// of the table's indexes, statistics and constraints. COPY itself evaluates none, so that a
// superuser can dump any table. If `query` only lists columns of such a table, this therefore calls
// `plan` as the table's owner. The executor checks the caller's privileges. C-style code.
PlannedStmt* plan_table_copy_as_owner(Query* query, absl::FunctionRef<PlannedStmt*()> plan);

}  // namespace mpp
