#pragma once

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

// Returns the CHECK expressions of `type_oid` and its base domains, or NIL if it is not a domain.
// Throws PostgresError, also if the caller's recursion through cyclic constraints fills the stack.
List* list_domain_checks(Oid type_oid);
// Also includes those of elements, fields and range bounds, which input functions check.
List* list_nested_domain_checks(Oid type_oid);

}  // namespace mpp
