#pragma once

#include <functional>
#include <string>
#include <thread>

namespace mpp {

// Starts a thread with all signals blocked, because the host's signal handlers may only run on the
// main thread. Every thread in a server process must be created by this function.
std::thread start_thread(std::string name, std::function<void()> function);

}  // namespace mpp
