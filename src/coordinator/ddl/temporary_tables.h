#pragma once

#include "postgres/hook_calls.h"

namespace mpp {

// Runs a utility statement. If it creates or alters a temporary table in a way that distributed
// tables do not support, the table becomes a heap table instead of the statement failing. Reports
// errors with ereport.
void adapt_temporary_table_statement(UtilityCall call, UtilityStage next_stage);

}  // namespace mpp
