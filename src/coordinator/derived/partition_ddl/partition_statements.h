#pragma once

// Keeps the derived tables of a partitioned table usable when a statement attaches, detaches, drops
// or truncates a partition. Whatever this omits or fails to do, the workers repair by a build.

#include "postgres/hook_calls.h"

namespace mpp {

// Reports errors with ereport.
void run_partition_ddl(UtilityCall call, UtilityStage next_stage);

}  // namespace mpp
