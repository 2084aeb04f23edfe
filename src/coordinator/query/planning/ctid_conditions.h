#pragma once

// The ctids of a distributed table are not within its size, so a condition that selects rows by
// their blocks could miss some. C-style code.

#include "coordinator/query/analysis/postgres_tree.h"

namespace mpp {

// Follows the ctids of distributed tables through `statement`. Accepts the conditions that do not
// depend on the blocks, passes each upper bound of a ctid or block number through
// mpp.check_ctid_bound, and raises 0A000 for any other condition.
void guard_ctid_conditions(Query* statement);

// Limits the functions that guard_ctid_conditions() accepts to `plan`, which must enclose that
// call. Constant folding can plan other statements meanwhile.
PlannedStmt* plan_in_ctid_scope(absl::FunctionRef<PlannedStmt*()> plan);

// Returns whether the body of a SQL set function may read a ctid, and guard_ctid_conditions() has
// not accepted it as it is. The planner must not inline such a function, because an inlined body
// passes no hook.
bool may_read_ctid(Oid function_oid);

}  // namespace mpp
