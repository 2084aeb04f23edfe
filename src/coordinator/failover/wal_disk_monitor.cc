#include "coordinator/failover/wal_disk_monitor.h"

#include <algorithm>
#include <span>
#include <utility>

#include "common/log.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "storage/proc.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

bool is_waiting_for_wal_disk(const PGPROC& process) {
  const uint32_t event = *static_cast<const volatile uint32_t*>(&process.wait_event_info);
  return process.pid != 0 &&
         (event == WAIT_EVENT_WAL_WRITE || event == WAIT_EVENT_WAL_SYNC ||
          event == WAIT_EVENT_WAL_INIT_WRITE || event == WAIT_EVENT_WAL_INIT_SYNC);
}

}  // namespace

bool WalDiskMonitor::check_hang(uint64_t flush_position, std::chrono::milliseconds tick_interval) {
  const bool is_waiting =
      std::exchange(flush_position_, flush_position) == flush_position &&
      std::ranges::any_of(std::span(ProcGlobal->allProcs, ProcGlobal->allProcCount),
                          is_waiting_for_wal_disk);
  wait_duration_ = is_waiting ? wait_duration_ + tick_interval : std::chrono::milliseconds();
  const bool was_hanging = std::exchange(is_hanging_, wait_duration_ > get_peer_timeout());
  if (is_hanging_ && !was_hanging) {
    write_log(
        fmt::format("this coordinator's disk hangs: a write or flush of its WAL has lasted for "
                    "mpp.peer_timeout ({} ms)",
                    get_peer_timeout().count()));
  } else if (was_hanging && !is_hanging_) {
    write_log("this coordinator's disk responds again");
  }
  return is_hanging_;
}

}  // namespace mpp
