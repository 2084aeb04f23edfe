#include "coordinator/cluster/shared/dispatcher_watchdog.h"

#include <fmt/format.h>

#include <utility>

#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/settings.h"

namespace mpp {
namespace {

// A multiple of mpp.peer_timeout. The slack keeps a dispatcher that is only starved of CPU time
// from failing a session before the nodes have closed their connections.
constexpr int kTimeoutFactor = 2;
// The shorter timeout that applies once another session has reported the stall. Otherwise each
// session in a lock queue would wait for the full timeout in turn. It is long enough for a
// dispatcher that has just been resumed to send its next heartbeat.
constexpr int kKnownStallMilliseconds = 1000;

}  // namespace

void check_dispatcher_heartbeat(int waited_milliseconds) {
  static uint64_t last_heartbeat = 0;
  static int64_t silent_milliseconds = 0;
  SharedState& shared = get_shared_state();
  const uint64_t heartbeat = shared.dispatcher_heartbeat;
  const bool has_changed = std::exchange(last_heartbeat, heartbeat) != heartbeat;
  silent_milliseconds = has_changed ? 0 : silent_milliseconds + waited_milliseconds;
  const int64_t timeout_milliseconds = kTimeoutFactor * get_peer_timeout().count();
  const bool is_known_stall = shared.stalled_heartbeat == heartbeat;
  if (silent_milliseconds < timeout_milliseconds &&
      (!is_known_stall || silent_milliseconds < kKnownStallMilliseconds)) {
    return;
  }
  shared.stalled_heartbeat = heartbeat;
  throw Error(sqlstate::kConnectionFailure,
              fmt::format("the dispatcher process has not run for {} ms, twice mpp.peer_timeout",
                          timeout_milliseconds),
              {}, "Send SIGCONT to the process \"pg_mpp dispatcher\", or restart the coordinator.");
}

}  // namespace mpp
