#pragma once

// Rewrites the query of an incremental view to the form from which its stored rows are derived.

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

// Returns a copy of `query`, whose groups can be merged to those of `query`. Subqueries are
// inlined; see subquery_inlining.h. A key that is a function of date_trunc(unit, date), and so
// depends on TimeZone, is replaced by the date's period. The caller has locked the incremental view
// or the plain views that it reads. C-style code.
Query* normalize_view_query(const Query* query);

}  // namespace mpp
