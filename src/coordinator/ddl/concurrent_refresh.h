#pragma once

// REFRESH MATERIALIZED VIEW CONCURRENTLY fills a transient table, and then runs four statements
// that compare whole rows on the coordinator: a search for duplicates, the computation of a
// difference, a DELETE and an INSERT. For a distributed view it is much faster to let the data
// nodes delete all old rows and insert all new ones. Readers are not blocked by that either, and
// the transient table has already enforced the view's unique keys.

struct Query;

namespace mpp {

// Returns the replacement for one of those statements, or else `query`. Reports errors with
// ereport.
::Query* simplify_concurrent_refresh(::Query* query);

}  // namespace mpp
