#pragma once

// The root of a statement that the data nodes apply. Its inner child is the host's ModifyTable. For
// each of that node's result relations, custom_plans has the MppQuery scan of a change query, and
// custom_private its ChangeLayout.

#include "coordinator/query/scan_plan.h"

namespace mpp {

extern const CustomScanMethods kModifyScanMethods;

// Called before the executor runs `root` with a row limit, as SPI can. The host stops a
// modification after that many RETURNING rows, whereas the data nodes would change all rows.
void apply_row_limit(PlanState* root);

}  // namespace mpp
