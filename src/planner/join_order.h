#pragma once

#include "planner/join_graph.h"

namespace mpp {

// Returns the cheapest tree of joins and exchanges over the graph's relations, without its deferred
// projections. Small graphs are searched exhaustively; larger ones are first reduced greedily.
Subplan choose_join_order(JoinGraph& graph, QueryPlan& plan, CardinalityEstimator& estimator,
                          const CostModel& costs, const ExchangeBuilder& exchanges);

}  // namespace mpp
