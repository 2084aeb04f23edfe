#pragma once

// Lets a long computation be cancelled without knowing which process or thread runs it.

namespace mpp {

// Throws if the work of the calling thread must stop.
using InterruptHandler = void (*)();

// Sets the handler of the calling thread. By default a thread has none.
void set_interrupt_handler(InterruptHandler handler);

// Calls the handler of this thread. A loop whose iteration count depends on the size of a statement
// must reach this function; the planner's traversal and search functions call it themselves.
// The caller must not hold a mutex, and must not catch and discard the exception.
void poll_interrupts();

}  // namespace mpp
