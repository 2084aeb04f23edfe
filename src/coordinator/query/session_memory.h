#pragma once

#include "common/spill_directory.h"
#include "execution/memory_budget.h"

namespace mpp {

// The server removes the files of this directory at startup, and base backups skip it.
inline constexpr const char* kSpillDirectory = "base/pgsql_tmp";

// Returns kSpillDirectory with a new quota of temp_file_limit, or without one. The session's
// files are removed at its exit.
SpillDirectory make_session_spill_directory(bool has_quota = true);

// The parent of the budgets of this session's queries. All sessions share half of mpp.memory_limit.
MemoryBudget& get_session_memory_budget();

// Called once, from _PG_init.
void initialize_session_memory();

}  // namespace mpp
