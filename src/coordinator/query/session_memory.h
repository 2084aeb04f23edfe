#pragma once

#include "execution/memory_budget.h"

namespace mpp {

// The parent of the budgets of this session's queries. All sessions share half of mpp.memory_limit.
MemoryBudget& get_session_memory_budget();

// Called once, from _PG_init.
void initialize_session_memory();

}  // namespace mpp
