#pragma once

// PostgreSQL evaluates a filter at the lowest plan node that has its columns, after it has
// simplified the filter and merged subqueries. One result of a volatile filter can thus apply to
// several joined rows, and can keep a row from a select list that would fail for it. Only
// PostgreSQL's planner places such a filter.

#include "coordinator/query/binder/bound_query.h"

namespace mpp {

// Returns whether PostgreSQL may move a volatile filter into `subquery`. Does not throw.
bool accepts_volatile_filter(const Query& subquery);

// Returns whether a WHERE or ON clause in `join_tree`, a part of `query`, has a volatile conjunct
// that PostgreSQL may evaluate below a join or a set operation, also one of a subquery. If
// the conjunct has a side effect, the same holds for a computed or virtual column that is not below
// a sort.
bool has_volatile_input_filter(Query* query, Node* join_tree);

// Returns whether PostgreSQL may evaluate a volatile filter of the query that reads `subquery`
// below a join, a set operation or a computed column of `subquery`.
bool may_absorb_volatile_filter(Query* subquery);

}  // namespace mpp
