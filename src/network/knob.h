#pragma once
#include <unistd.h>
#include <asio/io_context.hpp>
#include <chrono>
#include <string>
namespace mpp {
inline bool has_knob(const char* name) {
  return access((std::string("/tmp/knob_") + name).c_str(), F_OK) == 0;
}
inline thread_local bool is_immediate = false;
inline void run_loop(asio::io_context& context, bool is_dispatcher) {
  is_immediate = is_dispatcher && has_knob("now");
  if (!is_dispatcher || !has_knob("spin")) {
    context.run();
    return;
  }
  while (!context.stopped()) {
    auto last = std::chrono::steady_clock::now();
    while (std::chrono::steady_clock::now() - last < std::chrono::microseconds(60) &&
           !context.stopped())
      if (context.poll() > 0) last = std::chrono::steady_clock::now();
    context.run_one();
  }
}
}  // namespace mpp
