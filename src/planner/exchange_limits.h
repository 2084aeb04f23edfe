#pragma once

// A gather, a broadcast or a consolidation is cheap only for few rows, and the optimizer chooses it
// by an estimate. Such an exchange gets a row limit. If more rows arrive, the query fails before it
// has a result, and its caller optimizes it again without that kind of exchange.

#include "planner/optimizer_input.h"

namespace mpp {

// If `node` is an exchange from all data nodes, limits the rows of all its senders together to a
// multiple of their estimate, and to no less than `min_row_count`.
void propose_row_limit(PlanNode& node, double min_row_count = 0);

// Converts the proposals to ExchangeOperator::max_row_count. Removes the limits that could be
// exceeded after the first row of the result, and raises those at which a restart would cost more
// than it saves.
void finish_row_limits(QueryPlan& plan, const OptimizerInput& input);

bool has_row_limits(QueryPlan& plan);
void remove_row_limits(QueryPlan& plan);
// Returns whether a branch of an append can return rows of `node` before the other branches run.
bool has_streaming_append(PlanNode& node);

// Returns whether some nodes may emit rows while others still wait for an exchange that can fail.
bool may_emit_rows_early(QueryPlan& plan);

}  // namespace mpp
