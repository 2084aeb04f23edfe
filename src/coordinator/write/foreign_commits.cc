#include "coordinator/write/foreign_commits.h"

extern "C" {
#include "catalog/pg_type.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

bool uses_foreign_data_wrapper = false;

// During an event, PostgreSQL lets a callback remove only itself.
void forward_pre_commit(XactEvent event, void* callback) {
  UnregisterXactCallback(forward_pre_commit, callback);
  if (event == XACT_EVENT_PRE_COMMIT) reinterpret_cast<XactCallback>(callback)(event, nullptr);
}

}  // namespace

void note_foreign_data_handler(Oid function_oid) {
  uses_foreign_data_wrapper |= get_func_rettype(function_oid) == FDW_HANDLEROID;
}

void precede_foreign_commits(XactCallback callback) {
  if (uses_foreign_data_wrapper)
    RegisterXactCallback(forward_pre_commit, reinterpret_cast<void*>(callback));
}

}  // namespace mpp
