#pragma once

// Keeps every role but a superuser from writing a storage table or an internal table of the schema
// mpp, whatever pg_write_all_data or a grant allows. C-style code.

#include "postgres/server.h"

extern "C" {
#include "catalog/objectaccess.h"
}

struct List;

namespace mpp {

// `permissions` is a list of RTEPermissionInfo.
bool check_internal_writes(const List* permissions, bool should_report_error);

// Refuses the writes for which the executor checks no permission: TRUNCATE, and the changes of a
// subscription. The arguments are those of object_access_hook.
void check_internal_access(ObjectAccessType access, Oid object_oid);

}  // namespace mpp
