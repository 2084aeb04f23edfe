#pragma once

#include "postgres/hook_calls.h"
// The root of a statement that the data nodes apply. Its inner child is PostgreSQL's ModifyTable.
// custom_plans has the MppQuery scan of the change query. custom_private has its ChangeLayout, and
// a row count: if the scans of PostgreSQL's plan return fewer rows, that plan runs the statement.

#include "coordinator/query/scan_plan.h"

namespace mpp {

extern const CustomScanMethods kModifyScanMethods;

// Called before the executor runs a plan, which SPI can do with a row limit. PostgreSQL stops a
// modification after that many RETURNING rows, whereas the data nodes would change all rows.
void apply_row_limit(ExecutorRunCall call);

}  // namespace mpp
