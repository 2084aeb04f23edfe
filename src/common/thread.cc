#include "common/thread.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <ctime>
#include <utility>

namespace mpp {
namespace {

size_t first_home_position = 0;
size_t home_core_count = 0;

// The main thread has the mask that the operator set last. It is empty after an error.
cpu_set_t get_process_cores() {
  cpu_set_t cores{};
  sched_getaffinity(getpid(), sizeof cores, &cores);
  return cores;
}

constexpr int kBulkNiceValue = 5;

// On Linux, each thread has its own nice value. That of the main thread is the operator's.
void set_relative_nice_value(int increment) {
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, getpid()) + increment);
}

}  // namespace

std::thread start_thread(std::string name, std::function<void()> function) {
  constexpr size_t kMaxNameLength = 15;
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore = [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  return std::thread([name = name.substr(0, kMaxNameLength), function = std::move(function)] {
    pthread_setname_np(pthread_self(), name.c_str());
    function();
  });
}

void request_short_time_slice() {
  // The first version of the kernel's sched_attr, which older C libraries do not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_nanoseconds, deadline_nanoseconds, period_nanoseconds;
  } attributes{};
  constexpr uint64_t kResetOnForkFlag = 1;
  constexpr uint64_t kSliceNanoseconds = 100'000;
  // The flag would also reset a negative nice value.
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 ||
      attributes.policy != SCHED_OTHER || attributes.nice < 0) {
    return;
  }
  attributes.flags = kResetOnForkFlag;
  attributes.runtime_nanoseconds = kSliceNanoseconds;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void set_home_cores(size_t first_position, size_t core_count) {
  const cpu_set_t cores = get_process_cores();
  first_home_position = first_position;
  home_core_count = std::cmp_less(core_count, CPU_COUNT(&cores)) ? core_count : 0;
}

void confine_to_home_cores(bool is_confined) {
  if (home_core_count == 0) return;
  cpu_set_t cores = get_process_cores();
  const size_t count = CPU_COUNT(&cores);
  for (size_t core = 0, position = 0; is_confined && position < count; ++core) {
    if (!CPU_ISSET(core, &cores)) continue;
    if ((position++ + count - first_home_position % count) % count >= home_core_count) {
      CPU_CLR(core, &cores);
    }
  }
  sched_setaffinity(0, sizeof cores, &cores);
}

void yield_priority_to_requests() { set_relative_nice_value(kBulkNiceValue); }

void lower_thread_priority() { set_relative_nice_value(kBulkNiceValue + kBackgroundNiceValue); }

std::chrono::nanoseconds get_processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace mpp
