#pragma once

// Gives each index of the access method mpp_copy a derived table, and follows the statements that
// change it. Both functions report errors with ereport.

#include "postgres/hook_calls.h"

extern "C" {
#include "catalog/objectaccess.h"
}

namespace mpp {

// `next_stage` includes the rewrites at the end of the statement, which would invalidate a build.
void run_copy_ddl(UtilityCall call, UtilityStage next_stage);

// Called for each relation that is created, altered or dropped. Also releases a dropped view.
void note_derived_relation_access(ObjectAccessType access, Oid relation_oid);

}  // namespace mpp
