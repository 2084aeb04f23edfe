#include "common/interrupts.h"

namespace mpp {
namespace {

constinit thread_local InterruptHandler current_handler = nullptr;

}  // namespace

void set_interrupt_handler(InterruptHandler handler) { current_handler = handler; }

void poll_interrupts() {
  if (current_handler != nullptr) current_handler();
}

}  // namespace mpp
