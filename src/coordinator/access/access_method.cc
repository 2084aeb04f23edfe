#include "coordinator/access/index/index_interception.h"
#include "coordinator/access/row_access.h"
#include "coordinator/access/table_scan.h"
#include "coordinator/access/table_storage.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/write/row_slot.h"
#include "postgres/settings.h"

namespace mpp {

const TableAmRoutine* get_access_method() {
  static const TableAmRoutine kRoutine = [] {
    TableAmRoutine routine{.type = T_TableAmRoutine};
    routine.slot_callbacks = [](Relation) { return get_row_slot_operations(); };
    set_scan_callbacks(routine);
    set_row_access_callbacks(routine);
    set_index_callbacks(routine);
    set_storage_callbacks(routine);
    return routine;
  }();
  return &kRoutine;
}

}  // namespace mpp

extern "C" {
PG_FUNCTION_INFO_V1(mpp_table_handler);

Datum mpp_table_handler(FunctionCallInfo /*call*/) {
  if (mpp::get_node_role() != mpp::NodeRole::kCoordinator) {
    ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
            errmsg("distributed tables are available only on the coordinator"),
            errhint("Connect to the coordinator, or create the table with USING heap."));
  }
  PG_RETURN_POINTER(mpp::get_access_method());
}
}
