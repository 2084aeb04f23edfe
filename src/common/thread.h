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

// Sets the home cores of this process: `core_count` of the cores that it may use, starting at index
// `first_position` modulo their number. Call it before any thread calls confine_to_home_cores().
void set_home_cores(size_t first_position, size_t core_count);

// Confines the calling thread to the home cores, or gives it all cores of the process again. The
// kernel often wakes the threads of several processes on one core while others are idle. A thread
// that is confined only while it sleeps avoids that, and can still leave a core that is busy.
// Has no effect without home cores, or if those are all cores.
void confine_to_home_cores(bool is_confined);

// For threads that compute for long. Leaves the calling thread a third of the CPU share of those
// that serve short requests, for the rest of its life.
void yield_priority_to_requests();

// The difference in nice values that leaves a tenth of the CPU share.
inline constexpr int kBackgroundNiceValue = 10;
// Sets the calling thread's nice value kBackgroundNiceValue above that of the executor threads, for
// the rest of its life.
void lower_thread_priority();

// Returns the processor time that the calling thread has used. Async-signal-safe.
std::chrono::nanoseconds get_processor_time();

}  // namespace mpp
