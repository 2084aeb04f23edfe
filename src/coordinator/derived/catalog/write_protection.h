#pragma once

#include "postgres/server.h"

struct List;

namespace mpp {

// Refuses a write of a storage table or a state row by any role but a superuser, although
// pg_write_all_data has the privilege. `permissions` is a list of RTEPermissionInfo. C-style code.
bool check_derived_writes(const List* permissions, bool should_report_error);

}  // namespace mpp
