#include "coordinator/query/session_memory.h"

#include <cstdint>
#include <utility>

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

}  // namespace

SpillDirectory make_session_spill_directory(bool has_quota) {
  // A FATAL error does not unwind the stack.
  static bool has_exit_callback = false;
  if (!std::exchange(has_exit_callback, true)) {
    call_postgres(
        [] { on_shmem_exit([](int, Datum) { remove_process_spill_files(kSpillDirectory); }, 0); });
  }
  return {kSpillDirectory, !has_quota || temp_file_limit < 0
                               ? UINT64_MAX
                               : static_cast<uint64_t>(temp_file_limit) << 10};
}

MemoryBudget& get_session_memory_budget() {
  static MemoryBudget* const budget = [] {
    // A FATAL error does not unwind the stack, so some reservations are never released.
    call_postgres(
        [] { on_shmem_exit([](int, Datum) { get_session_memory_budget().detach_parent(); }, 0); });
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
