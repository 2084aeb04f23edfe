#include "coordinator/failover/standby_limits.h"

#include <string>
#include <vector>

#include "postgres/error_boundary.h"

extern "C" {
#include "access/twophase.h"
#include "access/xlogrecovery.h"
#include "common/controldata_utils.h"
#include "replication/walsender.h"
#include "storage/lock.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

struct Limit {
  const char* name;
  int own_value;
  int required_value;
};

std::vector<Limit> list_insufficient_limits() {
  bool is_valid = false;
  ControlFileData* control = call_postgres([&] { return get_controlfile(DataDir, &is_valid); });
  std::vector<Limit> limits = {
      {"max_connections", MaxConnections, control->MaxConnections},
      {"max_worker_processes", max_worker_processes, control->max_worker_processes},
      {"max_wal_senders", max_wal_senders, control->max_wal_senders},
      {"max_prepared_transactions", max_prepared_xacts, control->max_prepared_xacts},
      {"max_locks_per_transaction", max_locks_per_xact, control->max_locks_per_xact}};
  pfree(control);
  std::erase_if(limits, [&](const Limit& limit) {
    return !is_valid || limit.own_value >= limit.required_value;
  });
  return limits;
}

}  // namespace

void raise_standby_limits() {
  call_cpp([] {
    for (const Limit& limit : list_insufficient_limits()) {
      const std::string value = std::to_string(limit.required_value);
      call_postgres([&] {
        ereport(LOG, errmsg("raising %s from %d to the coordinator's value %d", limit.name,
                            limit.own_value, limit.required_value));
        SetConfigOption(limit.name, value.c_str(), PGC_POSTMASTER, PGC_S_OVERRIDE);
      });
    }
  });
}

bool is_replay_blocked() {
  return GetRecoveryPauseState() != RECOVERY_NOT_PAUSED && !list_insufficient_limits().empty();
}

}  // namespace mpp
