#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <thread>

namespace mpp {

// Starts a thread with all signals blocked, because PostgreSQL's signal handlers may only run on
// the main thread. Every thread in a server process must be created by this function.
std::thread start_thread(std::string name, std::function<void()> function);

// Lets the calling thread, which must work in short bursts, preempt busy threads when it wakes. Its
// share of the CPU stays the same. Has no effect before Linux 6.12, or on the threads that it
// starts.
void request_short_time_slice();

// Gives the calling thread about a tenth of the CPU share of the others, for the rest of its life.
void lower_thread_priority();

// Returns the processor time that the calling thread has used. Async-signal-safe.
std::chrono::nanoseconds get_processor_time();
// Returns the processor time that `thread` has used, or 0 if it has exited.
std::chrono::nanoseconds get_processor_time(std::thread& thread);

}  // namespace mpp
