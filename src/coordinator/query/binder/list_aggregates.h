#pragma once

// Expresses string_agg, array_agg and the JSON aggregates by the list kernels and
// AggregateFunction::kConcatenate.

#include "coordinator/query/binder/aggregate_expansion.h"

namespace mpp {

bool is_list_aggregate(Oid function_oid);

// If `call` is a JSON aggregate of rows, replaces the last of its `arguments` by that row as JSON.
void convert_row_to_json(const PostgresAggregateCall& call, List* arguments);

// Returns whether SQL users rely on the order of the rows of `node`, which the engine does not
// preserve: it has a sorted subquery, a window, constant rows, a function, or stored rows.
bool has_implied_order(PlanNode& node);

// Returns the value of `call`, whose elements are sorted by the int64 `position`.
Expression expand_list_aggregate(const PostgresAggregateCall& call, const Expression& position,
                                 PrimitiveBuilder& primitives);

// Returns the ranking function `kind` over the rows of `node`. Extends a window near the top of
// `node` that has the same keys, so that the calls with one order share a sort and break ties
// alike.
Expression add_shared_ranking(QueryPlan& plan, PlanNode& node, WindowFunctionKind kind,
                              const std::vector<ColumnId>& partition_keys,
                              const std::vector<SortKey>& order_keys);

}  // namespace mpp
