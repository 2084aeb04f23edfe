#pragma once

// The functions of pg_prewarm and pg_visibility read every block that a table reports, without
// checking its access method. While one runs, a distributed table reports the size of its file on
// the coordinator instead of that of its rows. All functions are C-style code.

#include "postgres/server.h"

namespace mpp {

bool is_page_function(Oid function_oid);
// Called from fmgr_hook.
void track_page_function(FmgrHookEventType event, const FmgrInfo& function);
bool is_page_function_running();

}  // namespace mpp
