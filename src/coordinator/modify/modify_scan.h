#pragma once

// The root of a statement that the data nodes apply. Its outer child is the MppQuery scan of the
// change query, and its inner child is the host's ModifyTable. custom_private has the ChangeLayout.

#include "coordinator/query/scan_plan.h"

namespace mpp {

extern const CustomScanMethods kModifyScanMethods;

}  // namespace mpp
