#include "coordinator/failover/wal_replication.h"

#include <libpq-fe.h>

#include <csignal>

#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/standby.h"
#include "datanode/worker.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "nodes/makefuncs.h"
#include "replication/syncrep.h"
#include "replication/walsender_private.h"
#include "storage/lwlock.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

// A replica is current if it has flushed the WAL that the coordinator had this many samples ago.
constexpr size_t kMaxLagSampleCount = 10;

XLogRecPtr read_confirmed_position() {
  return call_postgres([] {
    LWLockAcquire(SyncRepLock, LW_SHARED);
    const XLogRecPtr position = WalSndCtl->lsn[SYNC_REP_WAIT_FLUSH];
    LWLockRelease(SyncRepLock);
    return position;
  });
}

}  // namespace

std::string get_partner_parameter(std::string_view name) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(PrimaryConnInfo, nullptr), PQconninfoFree);
  for (auto* option = options.get(); option != nullptr && option->keyword != nullptr; ++option) {
    if (option->val != nullptr && option->keyword == name) {
      return option->val;
    }
  }
  throw_error(sqlstate::kInvalidParameterValue, "primary_conninfo has no {}", name);
}

void alter_system_setting(const char* name, const std::string& value) {
  run_in_transaction([&] {
    call_postgres([&] {
      SetConfigOption("allow_alter_system", "on", PGC_SIGHUP, PGC_S_OVERRIDE);
      VariableSetStmt assignment{.type = T_VariableSetStmt,
                                 .kind = VAR_SET_VALUE,
                                 .name = pstrdup(name),
                                 .args = lappend(NIL, makeStringConst(pstrdup(value.c_str()), -1))};
      AlterSystemStmt statement{.type = T_AlterSystemStmt, .setstmt = &assignment};
      AlterSystemSetConfigFile(&statement);
    });
  });
  kill(PostmasterPid, SIGHUP);
  call_postgres([] { ProcessConfigFile(PGC_SIGHUP); });
}

void ReplicationMonitor::take_sample(uint64_t standby_position) {
  standby_position_ = standby_position;
  const XLogRecPtr confirmed_position = read_confirmed_position();
  is_stalled_ = std::exchange(confirmed_position_, confirmed_position) == confirmed_position &&
                !flushed_positions_.empty() && confirmed_position < flushed_positions_.back();
  flushed_positions_.push_back(GetFlushRecPtr(nullptr));
  if (flushed_positions_.size() > kMaxLagSampleCount) flushed_positions_.pop_front();
  is_standby_required_ = is_standby_required();
  if (!is_standby_required_) attachment_position_ = InvalidXLogRecPtr;
}

bool ReplicationMonitor::is_replica_current() const {
  return !is_standby_required_ && standby_position_ >= flushed_positions_.front();
}

bool ReplicationMonitor::has_standby_all_commits() {
  if (!is_standby_required_) return false;
  // A transaction flushes its commit record before it decides whether to wait. Each new record also
  // makes the standby report its position, which an idle one does only every ten seconds.
  const XLogRecPtr position = insert_empty_wal_record();
  call_postgres([&] { XLogFlush(position); });
  if (attachment_position_ == InvalidXLogRecPtr) attachment_position_ = position;
  return confirmed_position_ >= attachment_position_;
}

}  // namespace mpp
