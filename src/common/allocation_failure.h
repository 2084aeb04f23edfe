#pragma once

// What a data node's engine does when malloc() fails. CRoaring and Abseil's hash tables are left
// inconsistent by a failed allocation, and so is a half-applied change of the store. The process
// then exits, and recovers from its durable state. Only two kinds of allocation still throw
// std::bad_alloc: the blocks of memory_pool.h, and large ones while memory remains for small ones.

namespace mpp {

void install_new_handler();

// Writes a line to the log, and exits. Allocates nothing.
[[noreturn]] void exit_out_of_memory();

// While a thread's count is above 0, every failed allocation of that thread ends the process.
inline constinit thread_local int critical_section_count = 0;

// Ends the process if the calling thread is in a critical section, else throws std::bad_alloc.
[[noreturn]] void report_allocation_failure();

}  // namespace mpp
