#pragma once

// The aggregates that pick values by their position in a sort: percentiles, the mode, any_value
// with ORDER BY, and min and max by an order that the engine's own aggregates lack. A window
// numbers the values of each group, and the aggregation picks them by number. Percentiles of
// fixed-width values by groups need no window; see AggregateFunction::kPercentile.

#include "coordinator/query/binder/plan_builder.h"

namespace mpp {

struct RankedCall {
  Aggref* aggregate = nullptr;
  // NULL in the rows that the aggregate skips.
  ColumnId value_column = 0;
  // Puts those rows last.
  std::vector<SortKey> order;
};

// Throws UnsupportedQuery for a user-defined ordered-set aggregate.
bool is_ranked_aggregate(const Aggref& aggregate);

// Returns the order in which the result of the min or max call `aggregate` comes first.
SortGroupClause get_extremum_order(const Aggref& aggregate);

// Adds `grouping` to `node`, with all that `ranked_calls` need, and returns the values of those.
// Throws UnsupportedQuery.
std::vector<Expression> add_aggregation(QueryPlan& plan, const CallBuilder& calls, PlanNode& node,
                                        AggregateOperator grouping,
                                        std::span<const RankedCall> ranked_calls);

}  // namespace mpp
