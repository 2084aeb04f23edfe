#include "common/allocation_failure.h"

#include <unistd.h>

#include <new>
#include <string_view>

#include "common/memory_headroom.h"

namespace mpp {

void exit_out_of_memory() {
  constexpr std::string_view kMessage =
      "pg_mpp: out of memory where no error can be raised; the engine restarts\n";
  // With this code, the postmaster restarts all processes.
  _exit(write(STDERR_FILENO, kMessage.data(), kMessage.size()) < 0 ? 3 : 2);
}

void report_allocation_failure() {
  if (critical_section_count > 0) exit_out_of_memory();
  throw std::bad_alloc();
}

void install_new_handler() {
  std::set_new_handler([] {
    // The handler is not told the size. If this much is available, the request was larger.
    constexpr size_t kLargeByteCount = size_t{4} << 20;
    if (should_retry_allocation()) return;
    if (!can_allocate(kLargeByteCount)) exit_out_of_memory();
    report_allocation_failure();
  });
}

}  // namespace mpp
