#include "coordinator/failover/dispatcher_monitor.h"

#include <fstream>
#include <utility>

#include "common/process_state.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/settings.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "utils/pidfile.h"
}

namespace mpp {
namespace {

// The sessions of a smart shutdown have this multiple of mpp.peer_timeout to end.
constexpr int kShutdownTimeoutFactor = 6;

bool is_postmaster_paused() {
  const char state = read_process_state(PostmasterPid);
  return state == 'T' || state == 't';
}

}  // namespace

bool is_postmaster_stopping() {
  std::ifstream file("postmaster.pid");
  std::string line;
  for (int line_count = 0; line_count < LOCK_FILE_LINE_PM_STATUS; ++line_count)
    std::getline(file, line);
  return line == PM_STATUS_STOPPING;
}

bool DispatcherMonitor::check_stall(std::chrono::milliseconds tick_interval) {
  const uint64_t heartbeat = get_shared_state().dispatcher_heartbeat;
  if (std::exchange(dispatcher_heartbeat_, heartbeat) != heartbeat && !is_postmaster_paused())
    dispatcher_silence_ = {};
  dispatcher_silence_ += tick_interval;
  if (is_postmaster_stopping()) shutdown_duration_ += tick_interval;
  return dispatcher_silence_ > get_peer_timeout() ||
         shutdown_duration_ > kShutdownTimeoutFactor * get_peer_timeout();
}

}  // namespace mpp
