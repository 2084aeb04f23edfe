#pragma once

#include "coordinator/query/analysis/postgres_tree.h"

namespace mpp {

// C-style code. Returns `type_oid` and, at any depth, its base types and the types of its elements,
// fields and range bounds.
List* list_nested_types(Oid type_oid);

}  // namespace mpp
