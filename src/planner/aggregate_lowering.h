#pragma once

#include "execution/plan.h"

namespace mpp {

// Rewrites grouping sets and DISTINCT aggregates as nested plain aggregations.
void lower_aggregates(QueryPlan& plan, PlanNode& node);

// Moves the computation of `aggregate` to the returned aggregate, and makes `aggregate` combine
// that one's results.
Aggregate split_aggregate(QueryPlan& plan, Aggregate& aggregate);

// As split_aggregate(), for a combining aggregation whose groups may have no partial count. Adds
// the expression that turns its NULL into 0 to `corrections`.
Aggregate split_nullable_aggregate(QueryPlan& plan, Aggregate& aggregate,
                                   std::vector<NamedExpression>& corrections);

// Returns whether DISTINCT can change the result of `function`.
bool depends_on_duplicates(AggregateFunction function);

}  // namespace mpp
