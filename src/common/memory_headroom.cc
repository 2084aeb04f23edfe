#include "common/memory_headroom.h"

#include <malloc.h>
#include <sys/resource.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <fstream>
#include <mutex>
#include <new>

#include "common/allocation_failure.h"

namespace mpp {
namespace {

constexpr size_t kHeadroomBytes = size_t{24} << 20;
constexpr size_t kBytesPerProbe = size_t{1} << 20;

bool is_enabled = false;
std::atomic<size_t> unprobed_byte_count = 0;

bool has_limit(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
}

}  // namespace

void enable_memory_headroom_checks() {
  is_enabled = has_limit(RLIMIT_DATA) || has_limit(RLIMIT_AS) ||
               std::ifstream("/proc/sys/vm/overcommit_memory").get() == '2';
  // Free memory in one thread's arena would say nothing about the other threads.
  if (is_enabled) mallopt(M_ARENA_MAX, 1);
}

bool has_memory_headroom_checks() { return is_enabled; }

bool can_allocate(size_t byte_count) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  void* volatile probe = std::malloc(byte_count);
  const bool is_available = probe != nullptr;
  std::free(probe);
  return is_available;
}

bool should_retry_allocation() {
  thread_local std::chrono::steady_clock::time_point next_retry_time;
  if (std::chrono::steady_clock::now() < next_retry_time || !can_allocate(kBytesPerProbe))
    return false;
  next_retry_time = std::chrono::steady_clock::now() + std::chrono::milliseconds(10);
  return true;
}

void check_memory_headroom(size_t byte_count) {
  if (!is_enabled || critical_section_count > 0) return;
  if ((unprobed_byte_count += byte_count) < kBytesPerProbe) return;
  if (!can_allocate(byte_count + kHeadroomBytes)) throw std::bad_alloc();
  unprobed_byte_count = 0;
}

}  // namespace mpp
