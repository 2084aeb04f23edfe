#pragma once

#include "execution/plan.h"

namespace mpp {

// Where a key or a filter of an aggregation can be evaluated only on the coordinator, aggregates
// partially by its operands first. The coordinator then gets groups instead of all rows.
// Precondition: aggregates are lowered and filters are pushed down.
void aggregate_below_coordinator(QueryPlan& plan, PlanNode& root);

}  // namespace mpp
