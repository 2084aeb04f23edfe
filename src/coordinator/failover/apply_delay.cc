#include "coordinator/failover/apply_delay.h"

#include <csignal>
#include <span>
#include <utility>

#include "postgres/custom_signals.h"
#include "postgres/server.h"

extern "C" {
#include "access/xlogrecovery.h"
#include "storage/proc.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

// The startup process calls no hook during the delay. The next reload of the configuration restores
// the value.
void handle_suspension_signal(int /*signal_number*/) {
  if (!AmStartupProcess()) return;
  recovery_min_apply_delay = 0;
  WakeupRecovery();
}

}  // namespace

void initialize_apply_delay_suspension() {
  pqsignal(kApplyDelaySuspensionSignal, handle_suspension_signal);
}

void set_apply_delay_suspension(bool is_suspended) {
  static pid_t suspended_pid = 0;
  if (!is_suspended && suspended_pid == 0) return;
  for (const PGPROC& process : std::span(GetPGProcByNumber(MaxBackends), NUM_AUXILIARY_PROCS)) {
    const pid_t pid = process.pid;
    if (pid == 0) continue;
    if (is_suspended && process.wait_event_info == WAIT_EVENT_RECOVERY_APPLY_DELAY) {
      suspended_pid = pid;
      kill(pid, kApplyDelaySuspensionSignal);
    } else if (!is_suspended && pid == suspended_pid) {
      kill(pid, SIGHUP);
    }
  }
  if (!is_suspended) suspended_pid = 0;
}

}  // namespace mpp
