#pragma once

// Lets the data nodes build the DataRow messages of a large result. C-style code.

#include "postgres/hook_calls.h"

namespace mpp {

void define_result_settings();

// A stage before ExecutorRun.
void redirect_result_rows(ExecutorRunCall call);

}  // namespace mpp
