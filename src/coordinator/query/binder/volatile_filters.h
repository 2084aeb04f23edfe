#pragma once

#include "coordinator/query/binder/bound_query.h"

namespace mpp {

// Returns whether a WHERE or ON clause in `join_tree`, a part of `query`, has a volatile conjunct
// that reads some but not all of the relations that the clause joins. PostgreSQL may evaluate such
// a conjunct below the join, so that one result applies to several joined rows.
bool has_volatile_input_filter(Query* query, Node* join_tree);

}  // namespace mpp
