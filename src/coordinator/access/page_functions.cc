#include "coordinator/access/page_functions.h"

#include <string_view>

extern "C" {
#include "access/htup_details.h"
#include "access/transam.h"
#include "catalog/pg_language_d.h"
#include "catalog/pg_proc.h"
#include "utils/builtins.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// These functions call no other SQL function, so their calls do not nest.
bool is_running = false;

}  // namespace

bool is_page_function(Oid function_oid) {
  if (function_oid < FirstNormalObjectId) return false;
  HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_oid));
  if (!HeapTupleIsValid(tuple)) return false;
  std::string_view library;
  if (reinterpret_cast<Form_pg_proc>(GETSTRUCT(tuple))->prolang == ClanguageId)
    library = TextDatumGetCString(SysCacheGetAttrNotNull(PROCOID, tuple, Anum_pg_proc_probin));
  ReleaseSysCache(tuple);
  return library == "$libdir/pg_prewarm" || library == "$libdir/pg_visibility";
}

void track_page_function(FmgrHookEventType event, const FmgrInfo& function) {
  is_running = event == FHET_START && is_page_function(function.fn_oid);
}

bool is_page_function_running() { return is_running; }

}  // namespace mpp
