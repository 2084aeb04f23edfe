#pragma once

#include "coordinator/query/binder/binder.h"

namespace mpp {

// Returns copies of the WHERE conjuncts of enclosing queries that restrict only range table entry
// `index` of `scope.query`, with Vars of that entry. A row for which one of them does not hold
// cannot affect the statement's result. Throws PostgresError.
List* list_reader_restrictions(const Scope& scope, int index);

}  // namespace mpp
