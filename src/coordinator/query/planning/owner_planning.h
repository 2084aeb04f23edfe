#pragma once

#include <absl/functional/function_ref.h>

#include "postgres/server.h"

struct PlannedStmt;
struct Query;

namespace mpp {

// COPY of a distributed table runs as a query, and PostgreSQL's planner evaluates the expressions
// of the table's indexes, statistics and constraints. COPY itself evaluates none, so that a
// superuser can dump any table. Returns whether `query` only lists columns of such a table. It is
// then pushed down whatever the settings, which needs none of those expressions. C-style code.
bool is_table_copy(Query* query);

// If PostgreSQL plans such a query nevertheless, calls `plan` as the table's owner, provided that
// the caller can become that role. The executor checks the caller's privileges. C-style code.
PlannedStmt* plan_table_copy_as_owner(Query* query, absl::FunctionRef<PlannedStmt*()> plan);

}  // namespace mpp
