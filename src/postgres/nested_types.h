#pragma once

#include "postgres/server.h"

extern "C" {
#include "nodes/pg_list.h"
}

namespace mpp {

// C-style code. Returns `type_oid` and, at any depth, its base types and the types of its elements,
// fields and range bounds.
List* list_nested_types(Oid type_oid);

}  // namespace mpp
