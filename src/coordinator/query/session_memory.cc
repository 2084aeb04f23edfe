#include "coordinator/query/session_memory.h"

#include <cstdint>

#include "coordinator/cluster/shared/shared_state.h"
#include "execution/spill_file.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "storage/ipc.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

MemoryBudget* shared_budget;

// A FATAL error does not unwind the stack, so some reservations and files are never released.
// Whatever spills has used the budget before.
void release_session_resources(int /*exit_code*/, Datum /*argument*/) {
  get_session_memory_budget().detach_parent();
  remove_process_spill_files(kSpillDirectory);
}

}  // namespace

SpillDirectory make_session_spill_directory(bool has_quota) {
  return {kSpillDirectory, !has_quota || temp_file_limit < 0
                               ? UINT64_MAX
                               : static_cast<uint64_t>(temp_file_limit) << 10};
}

MemoryBudget& get_session_memory_budget() {
  static MemoryBudget* const budget = [] {
    call_postgres([] { on_shmem_exit(release_session_resources, 0); });
    return new MemoryBudget(SIZE_MAX, shared_budget);
  }();
  return *budget;
}

void initialize_session_memory() {
  add_shared_memory(
      "mpp session memory", [] { return sizeof(MemoryBudget); },
      // The other half is for what each session needs besides its operators.
      [](void* memory) {
        shared_budget = new (memory) MemoryBudget(get_memory_limit_bytes() / 2);
      });
}

}  // namespace mpp
