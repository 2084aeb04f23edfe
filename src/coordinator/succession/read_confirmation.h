#pragma once

// Lets a session confirm that the standby had not been promoted when a statement began.

#include <cstdint>

namespace mpp {

// Starts a confirmation round without waiting for it, and returns its number.
uint64_t request_confirmation();

// Returns when the standby has answered `round_number`, and has every commit that was visible when
// the round was requested. Throws Error after mpp.peer_timeout, and HostError for an interrupt.
void wait_for_confirmation(uint64_t round_number);

}  // namespace mpp
