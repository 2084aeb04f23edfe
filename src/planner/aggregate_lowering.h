#pragma once

#include "execution/plan.h"

namespace mpp {

// Rewrites grouping sets and DISTINCT aggregates as nested plain aggregations.
void lower_aggregates(QueryPlan& plan, PlanNode& node);

// Moves the computation of `aggregate` to the returned aggregate, and makes `aggregate` combine
// that one's results.
Aggregate split_aggregate(QueryPlan& plan, Aggregate& aggregate);

}  // namespace mpp
