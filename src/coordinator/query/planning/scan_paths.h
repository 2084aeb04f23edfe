#pragma once

#include <absl/functional/function_ref.h>

#include "postgres/server.h"

extern "C" {
#include "nodes/pathnodes.h"
#include "nodes/plannodes.h"
}

namespace mpp {

// Replaces the paths of a distributed table or of a subplan's placeholder by one that reads from
// the engine. `fallback_reason` is for EXPLAIN. The session applies the filters that read one of
// `changed_settings`. C-style code.
void set_engine_path(PlannerInfo* root, RelOptInfo* relation, RangeTblEntry* entry,
                     const char* fallback_reason, List* changed_settings);

// Returns the result of `plan`, whose table scans emit their rows in a repeatable order. `plan`
// reports errors with exceptions.
PlannedStmt* plan_with_sorted_scans(absl::FunctionRef<PlannedStmt*()> plan);

// Returns a PostgreSQL plan of the SELECT `query` in which the data nodes only scan, and apply the
// filters that cannot raise an error. Throws PostgresError.
PlannedStmt* plan_without_speculation(const Query* query, ParamListInfo parameters);

}  // namespace mpp
