#pragma once

// PostgreSQL inlines a stable SQL function in FROM, whose query then has no repeatable order. That
// must not happen if the statement has another call that could get other rows, or if the body
// names an incremental view, which would not be expanded. C-style code.

#include <absl/functional/function_ref.h>

#include "postgres/server.h"

extern "C" {
#include "nodes/parsenodes.h"
#include "nodes/plannodes.h"
}

namespace mpp {

// Returns the result of `plan`, during which is_repeated_function() holds for those functions of
// `statement`.
PlannedStmt* plan_with_repeated_functions(Query* statement, absl::FunctionRef<PlannedStmt*()> plan);

// The same for the functions `function_oids`.
PlannedStmt* plan_without_inlining(List* function_oids, absl::FunctionRef<PlannedStmt*()> plan);

bool is_repeated_function(Oid function_oid);

// Returns null unless PostgreSQL would inline `call`, the function of `entry`. Throws
// PostgresError.
Query* find_inlined_body(const RangeTblEntry* entry, const FuncExpr& call);

}  // namespace mpp
