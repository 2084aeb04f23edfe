#include "coordinator/succession/wal_replication.h"

#include <absl/strings/str_replace.h>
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
#include "replication/slot.h"
#include "replication/syncrep.h"
#include "replication/walsender_private.h"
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

// A physical slot is at the position that its replica has flushed. mppctl keeps only the slot of
// the newest standby.
XLogRecPtr read_active_slot_position() {
  constexpr std::string_view kSlotNamePrefix = "mpp_replica";
  XLogRecPtr position = InvalidXLogRecPtr;
  call_postgres([] { LWLockAcquire(ReplicationSlotControlLock, LW_SHARED); });
  for (int index = 0; index < max_replication_slots; ++index) {
    ReplicationSlot& slot = ReplicationSlotCtl->replication_slots[index];
    if (!slot.in_use || !std::string_view(slot.data.name.data).starts_with(kSlotNamePrefix))
      continue;
    SpinLockAcquire(&slot.mutex);
    if (slot.active_pid != 0) position = slot.data.restart_lsn;
    SpinLockRelease(&slot.mutex);
  }
  LWLockRelease(ReplicationSlotControlLock);
  return position;
}

}  // namespace

std::string get_own_replica_name() {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(PrimaryConnInfo, nullptr), PQconninfoFree);
  for (auto* option = options.get(); option != nullptr && option->keyword != nullptr; ++option) {
    if (option->val != nullptr && strcmp(option->keyword, "application_name") == 0) {
      return option->val;
    }
  }
  throw Error(sqlstate::kInvalidParameterValue, "primary_conninfo has no application_name");
}

std::string get_required_standby_name() {
  return absl::StrReplaceAll(SyncRepStandbyNames, {{"\"", ""}});
}

void set_required_standby_name(const std::string& name) {
  if (name == get_required_standby_name()) return;
  alter_system_setting("synchronous_standby_names", name.empty() ? "" : '"' + name + '"');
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

void ReplicationMonitor::take_sample() {
  const XLogRecPtr confirmed_position = read_confirmed_position();
  is_stalled_ = std::exchange(confirmed_position_, confirmed_position) == confirmed_position &&
                !flushed_positions_.empty() && confirmed_position < flushed_positions_.back();
  flushed_positions_.push_back(GetFlushRecPtr(nullptr));
  if (flushed_positions_.size() > kMaxLagSampleCount) flushed_positions_.pop_front();
  is_standby_required_ = is_standby_required();
  if (!is_standby_required_) attachment_position_ = InvalidXLogRecPtr;
}

// The previous detachment must have taken effect, or it could do so during the next attachment.
bool ReplicationMonitor::is_replica_current() const {
  return !is_standby_required_ && read_active_slot_position() >= flushed_positions_.front();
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
