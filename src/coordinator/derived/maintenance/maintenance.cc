#include "coordinator/derived/maintenance/maintenance.h"

#include "coordinator/derived/catalog/derived_catalog.h"

namespace mpp {

// Writes no rows yet, so the table stays invalid and queries read its sources.
void build_derived_table(Oid object_oid) { reset_derived_table(object_oid); }

}  // namespace mpp
