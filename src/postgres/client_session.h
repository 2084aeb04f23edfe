#pragma once

#include "postgres/server.h"

extern "C" {
#include "replication/walsender.h"
}

namespace mpp {

// Returns whether this process runs SQL for a client. That includes the WAL sender of a connection
// with replication=database.
inline bool is_client_session() { return AmRegularBackendProcess() || am_db_walsender; }

}  // namespace mpp
