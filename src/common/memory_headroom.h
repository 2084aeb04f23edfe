#pragma once

// Where the operating system can refuse memory, the engine's large consumers stop before the limit.
// The remainder is for the allocations whose failure would end the process.

#include <cstddef>

namespace mpp {

// Has an effect only under a resource limit or with vm.overcommit_memory = 2. Precondition: the
// process has one thread.
void enable_memory_headroom_checks();
// Returns whether those checks are on. Unused mappings then count toward the limit.
bool has_memory_headroom_checks();

// Returns whether malloc() can supply this many bytes. Calls do not overlap.
bool can_allocate(size_t byte_count);

// Returns whether a failed allocation should be repeated, because it may have coincided with a call
// of can_allocate(). True at most once in 10 ms for each thread.
bool should_retry_allocation();

// Throws std::bad_alloc if taking `byte_count` more bytes would leave too few. Does nothing in a
// critical section.
void check_memory_headroom(size_t byte_count);

}  // namespace mpp
