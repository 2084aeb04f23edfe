// The index access method mpp_copy. Its indexes have no pages and no scan functions.

#include "coordinator/derived_catalog/copy_definition.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/amapi.h"
#include "fmgr.h"

PG_FUNCTION_INFO_V1(mpp_copy_handler);
Datum mpp_copy_handler(FunctionCallInfo /*call*/) {
  IndexAmRoutine* routine = makeNode(IndexAmRoutine);
  routine->amcanmulticol = true;
  routine->amcaninclude = true;
  // A negative count leaves the table's statistics unchanged.
  routine->ambuild = [](Relation, Relation, IndexInfo*) {
    IndexBuildResult* result = palloc0_object(IndexBuildResult);
    result->heap_tuples = -1;
    return result;
  };
  routine->ambuildempty = [](Relation) {};
  routine->aminsert = [](Relation, Datum*, bool*, ItemPointer, Relation, IndexUniqueCheck, bool,
                         IndexInfo*) { return false; };
  routine->ambulkdelete = [](IndexVacuumInfo*, IndexBulkDeleteResult* result,
                             IndexBulkDeleteCallback, void*) { return result; };
  routine->amvacuumcleanup = [](IndexVacuumInfo*, IndexBulkDeleteResult* result) { return result; };
  routine->amoptions = [](Datum options, bool should_validate) -> bytea* {
    if (should_validate) mpp::call_cpp([&] { mpp::parse_copy_order(options); });
    return nullptr;
  };
  routine->amvalidate = [](Oid) { return true; };
  PG_RETURN_POINTER(routine);
}
}
