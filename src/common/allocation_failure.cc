#include "common/allocation_failure.h"

#include <unistd.h>

#include <cstdlib>
#include <new>
#include <string_view>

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
    void* volatile probe = std::malloc(kLargeByteCount);
    if (probe == nullptr) exit_out_of_memory();
    std::free(probe);
    report_allocation_failure();
  });
}

}  // namespace mpp
