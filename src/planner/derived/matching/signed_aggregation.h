#pragma once

#include "planner/derived/matching/block_matching.h"

namespace mpp {

// Returns a plan with the output of `original`, computed from the signed rows of `input`. The keys
// and aggregates of `match` read the columns of `input`, among which `uniform_keys` are the
// view's keys whose equal values are identical.
PlanNode aggregate_signed_rows(QueryPlan& plan, PlanNode input, const AggregateOperator& original,
                               const ViewMatch& match, const ColumnSet& uniform_keys);

}  // namespace mpp
