#pragma once

// Bounds a session's waits for a dispatcher process that is paused or hangs.

#include <chrono>

namespace mpp {

// The dispatcher's network thread increments SharedState::dispatcher_heartbeat this often.
inline constexpr std::chrono::milliseconds kDispatcherHeartbeatInterval{200};

// To be called after a wait has timed out. Throws once the heartbeat has not changed for twice
// mpp.peer_timeout. It adds up waits instead of reading a clock, so that a session that was paused
// together with the dispatcher does not fail.
void check_dispatcher_heartbeat(int waited_milliseconds);

}  // namespace mpp
