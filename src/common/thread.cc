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

namespace mpp {
namespace {

std::chrono::nanoseconds read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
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

void lower_thread_priority() {
  constexpr int kBackgroundNiceValue = 10;
  // On Linux, this affects only the calling thread.
  setpriority(PRIO_PROCESS, 0, kBackgroundNiceValue);
}

std::chrono::nanoseconds get_processor_time() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

std::chrono::nanoseconds get_processor_time(std::thread& thread) {
  clockid_t clock{};
  if (pthread_getcpuclockid(thread.native_handle(), &clock) != 0) return {};
  return read_clock(clock);
}

}  // namespace mpp
