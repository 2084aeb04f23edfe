#pragma once

// The clauses that a change query can express. C-style code.

#include "coordinator/modify/change_query.h"

namespace mpp {

// Returns null if every part of the rewritten `statement` is one that the data nodes apply as
// PostgreSQL's executor does. Otherwise returns a description of the first other part.
const char* find_unsupported_clause(Query* statement, const ChangeTarget& target);

}  // namespace mpp
