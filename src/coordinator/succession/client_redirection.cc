#include "coordinator/succession/client_redirection.h"

#include <csignal>
#include <cstring>

#include "coordinator/succession/shared_status.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "libpq/libpq.h"
#include "utils/backend_status.h"
}

namespace mpp {

void terminate_client_sessions() {
  call_postgres([] {
    for (int index = 1; index <= pgstat_fetch_stat_numbackends(); ++index) {
      const PgBackendStatus& session = pgstat_get_local_beentry_by_index(index)->backendStatus;
      if (session.st_backendType == B_BACKEND && strcmp(session.st_appname, "mppctl") != 0)
        kill(session.st_procpid, SIGTERM);
    }
    pgstat_clear_backend_activity_snapshot();
  });
}

void redirect_new_client() {
  const std::optional<SharedStatus> status = read_shared_status();
  if (!status || !status->may_be_superseded) return;
  constexpr char kParameter[] = "in_hot_standby\0on";
  call_postgres([&] { pq_putmessage(PqMsg_ParameterStatus, kParameter, sizeof kParameter); });
}

}  // namespace mpp
