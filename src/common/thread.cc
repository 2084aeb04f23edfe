#include "common/thread.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <csignal>

namespace mpp {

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

}  // namespace mpp
