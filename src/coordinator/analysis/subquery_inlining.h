#pragma once

// Merges the plain views, CTEs and subqueries in FROM into the query of an incremental view. Unlike
// PostgreSQL's planner, this ignores security barriers and MATERIALIZED, so the result depends only
// on the definitions. This is C-style code.

#include "coordinator/analysis/postgres_tree.h"

extern "C" {
#include "storage/lockdefs.h"
}

namespace mpp {

// Returns the analyzed SELECT of a view. Takes no lock.
Query* read_view_rule(Oid view_oid);

// Returns a copy of `query` without CTEs and join aliases. A FROM item that cannot be merged is an
// RTE_SUBQUERY in its join tree. If `query` only selects from an aggregation, the result is that
// aggregation, with the target list of `query` followed by its own. The range table and the
// permissions include the merged views, each of which is locked in `view_lock_mode`.
Query* inline_subqueries(const Query* query, LOCKMODE view_lock_mode);

}  // namespace mpp
