#pragma once

#include "postgres/server.h"

extern "C" {
#include "nodes/pg_list.h"
}

namespace mpp {

// Returns the OIDs of the table and of its descendants, without taking a lock. Unlike
// find_all_inheritors() with NoLock, it skips those that are dropped meanwhile. Any of the others
// may no longer exist either. C-style code.
List* list_inheritors(Oid table_oid);

}  // namespace mpp
