#pragma once

#include "execution/plan.h"

namespace mpp {

// Returns whether the optimized `plan` can raise an error for a value that its result does not
// depend on. The engine evaluates whole batches, runs filters early and joins subqueries for all
// outer rows at once, so it computes values that a row-at-a-time executor skips. If this returns
// false, every error of an expression is also an error of the query in PostgreSQL.
// `may_stop_early` says that the consumer, such as a cursor, may read only the first rows, and
// `may_discard_rows` that it may ignore any row.
bool has_speculative_errors(const QueryPlan& plan, bool may_stop_early, bool may_discard_rows);

}  // namespace mpp
