#pragma once

// Rewrites the query of an incremental view to the form from which its stored rows are derived.

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

// Returns a copy of `query`, whose groups can be merged to those of `query`. A key that is a
// function of date_trunc(unit, date), and so depends on TimeZone, is replaced by the date's period.
// C-style code.
Query* normalize_view_query(const Query* query);

}  // namespace mpp
