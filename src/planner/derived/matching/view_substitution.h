#pragma once

#include "planner/derived/matching/block_matching.h"

namespace mpp {

// Returns a replacement for the aggregation `original`, whose flat form is `block`. Its filters are
// pushed down, and it may have column aliases. `rewrite_partial_period` is called for the
// aggregation of each partial period, and may replace it.
PlanNode substitute_view(QueryPlan& plan, const AggregateOperator& original,
                         const QueryBlock& block, ViewMatch match, SignedRows rows,
                         absl::FunctionRef<void(PlanNode&)> rewrite_partial_period);

}  // namespace mpp
