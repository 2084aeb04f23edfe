#pragma once

// mpp.approx_count_distinct and mpp.approx_percentile. The engine and PostgreSQL's executor build
// the same sketches, so a result does not depend on where it is computed.

#include "coordinator/query/binder/aggregate_expansion.h"

namespace mpp {

bool is_approximate_aggregate(Oid function_oid);

// Returns the value of `call`, or throws UnsupportedQuery.
Expression expand_approximate_aggregate(const PostgresAggregateCall& call,
                                        PrimitiveBuilder& primitives);

// Returns what mpp.approx_count_distinct adds to its sketch. Throws Error if the engine cannot
// group by `value`. PostgreSQL's hash functions are no substitute: that of numeric ignores the
// sign.
Expression make_value_hash(Expression value, Oid collation_oid);

}  // namespace mpp
