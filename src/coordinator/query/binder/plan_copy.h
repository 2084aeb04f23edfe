#pragma once

// Rewrites that read the rows of a plan more than once.

#include "coordinator/query/binder/plan_builder.h"

namespace mpp {

// Returns whether two evaluations of `node` on one snapshot have identical rows. A LIMIT, a row
// number, the rounding of a float sum and the choice among equal values depend on the order in
// which rows arrive.
bool is_repeatable(const QueryPlan& plan, PlanNode& node);
bool is_window_repeatable(const QueryPlan& plan, const WindowOperator& window);

// Replaces `node` by a scan of a new shared plan, with the same columns and order.
// Precondition: is_self_contained(node).
void share_rows(QueryPlan& plan, PlanNode& node);

// Returns a plan with rows identical to those of `node`, in new columns that are added to
// `columns`. The parts of `node` that are not repeatable become shared plans first. Throws
// UnsupportedQuery if such a part is correlated or volatile.
PlanNode copy_rows(QueryPlan& plan, PlanNode& node, ColumnMap& columns);

}  // namespace mpp
