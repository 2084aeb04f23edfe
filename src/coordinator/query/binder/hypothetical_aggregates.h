#pragma once

// rank, dense_rank, percent_rank and cume_dist WITHIN GROUP need no sort: they count the rows that
// precede the hypothetical one. Functions throw UnsupportedQuery, Error or PostgresError.

#include "coordinator/query/binder/aggregate_expansion.h"

namespace mpp {

// Returns the condition that is true for the rows that the aggregate counts.
Node* make_precedence_test(const Aggref& aggregate);

// Returns the aggregate's value. For dense_rank, `primitives` must count distinct sort keys.
Expression expand_hypothetical_aggregate(const Aggref& aggregate, Expression is_preceding,
                                         const CallBuilder& calls, PrimitiveBuilder& primitives);

}  // namespace mpp
