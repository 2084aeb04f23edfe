#include "coordinator/failover/client_redirection.h"

#include <algorithm>
#include <csignal>
#include <cstring>
#include <span>

#include "coordinator/failover/shared_status.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "libpq/libpq.h"
#include "storage/proc.h"
#include "utils/backend_status.h"
#include "utils/wait_event.h"
}

namespace mpp {

namespace {

void terminate_sessions(bool (*is_selected)(const LocalPgBackendStatus& session)) {
  call_postgres([&] {
    for (int index = 1; index <= pgstat_fetch_stat_numbackends(); ++index) {
      const LocalPgBackendStatus& session = *pgstat_get_local_beentry_by_index(index);
      const PgBackendStatus& status = session.backendStatus;
      // See is_client_session().
      const bool has_client =
          status.st_backendType == B_BACKEND ||
          (status.st_backendType == B_WAL_SENDER && OidIsValid(status.st_databaseid));
      if (has_client && strcmp(status.st_appname, "mppctl") != 0 && is_selected(session)) {
        kill(status.st_procpid, SIGTERM);
      }
    }
    pgstat_clear_backend_activity_snapshot();
  });
}

// Of the auxiliary processes, only the startup process has these wait events.
bool is_replay_waiting_for_sessions() {
  return std::ranges::any_of(
      std::span(GetPGProcByNumber(MaxBackends), NUM_AUXILIARY_PROCS), [](const PGPROC& process) {
        const uint32 event = process.wait_event_info;
        return process.pid != 0 &&
               ((event & 0xFF000000) == PG_WAIT_LOCK || event == WAIT_EVENT_BUFFER_PIN ||
                event == WAIT_EVENT_RECOVERY_CONFLICT_SNAPSHOT ||
                event == WAIT_EVENT_RECOVERY_CONFLICT_TABLESPACE);
      });
}

}  // namespace

void terminate_client_sessions() {
  terminate_sessions([](const LocalPgBackendStatus&) { return true; });
}

void terminate_conflicting_sessions() {
  if (!is_replay_waiting_for_sessions()) return;
  terminate_sessions([](const LocalPgBackendStatus& session) {
    return session.backendStatus.st_state != STATE_IDLE;
  });
}

void redirect_new_client() {
  const std::optional<SharedStatus> status = read_shared_status();
  if (!status || (!status->may_be_superseded && !is_status_stale())) return;
  constexpr char kParameter[] = "in_hot_standby\0on";
  call_postgres([&] { pq_putmessage(PqMsg_ParameterStatus, kParameter, sizeof kParameter); });
}

}  // namespace mpp
