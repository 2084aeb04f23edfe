#include "coordinator/cluster/shared/gxid.h"

#include <algorithm>

#include "coordinator/cluster/shared/gxid_block.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/standby.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/transam.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "access/xloginsert.h"
#include "catalog/pg_control.h"
#include "postmaster/bgwriter.h"
#include "storage/lwlock.h"
#include "storage/procarray.h"
}

namespace mpp {
namespace {

// Precondition: `xid` is at most 2^31 ids older than `next_xid`, and not newer.
Gxid widen_xid(TransactionId xid, FullTransactionId next_xid) {
  return U64FromFullTransactionId(next_xid) -
         static_cast<TransactionId>(XidFromFullTransactionId(next_xid) - xid);
}

// Recovery advances the next id past the id of every record that it replays.
LoggedGxid assign_logged_gxid() {
  const Gxid gxid =
      call_postgres([] { return U64FromFullTransactionId(GetTopFullTransactionId()); });
  if (gxid <= get_shared_state().durable_gxid) return {gxid};
  // A record carries the id of the innermost subtransaction, which may not have one yet.
  call_postgres([] { GetCurrentTransactionId(); });
  return {gxid, insert_empty_wal_record()};
}

// Returns whether PostgreSQL refuses to assign ids, to prevent a wraparound.
bool is_at_stop_limit() {
  return call_postgres([] {
    LWLockAcquire(XidGenLock, LW_SHARED);
    const bool is_reached = TransactionIdFollowsOrEquals(
        XidFromFullTransactionId(TransamVariables->nextXid), TransamVariables->xidStopLimit);
    LWLockRelease(XidGenLock);
    return is_reached;
  });
}

// A checkpoint records the next id without assigning one.
LoggedGxid log_last_gxid() {
  return call_postgres([] {
    const Gxid gxid = U64FromFullTransactionId(ReadNextFullTransactionId()) - 1;
    if (gxid > get_shared_state().durable_gxid)
      RequestCheckpoint(CHECKPOINT_IMMEDIATE | CHECKPOINT_FORCE | CHECKPOINT_WAIT);
    return LoggedGxid{gxid, GetFlushRecPtr(nullptr)};
  });
}

bool is_gxid_unique(Gxid gxid) {
  const Gxid durable_gxid = get_shared_state().durable_gxid;
  return durable_gxid != kInvalidGxid && gxid < get_gxid_block_end(durable_gxid);
}

bool flush_gxid(LoggedGxid logged, bool (*replicate)(uint64_t position)) {
  std::atomic<Gxid>& durable_gxid = get_shared_state().durable_gxid;
  if (logged.gxid <= durable_gxid) return true;
  call_postgres([&] { XLogFlush(logged.record_end); });
  if (!replicate(logged.record_end)) return false;
  raise_atomic(durable_gxid, logged.gxid);
  return true;
}

}  // namespace

std::vector<TransactionId> list_snapshot_ids(Snapshot snapshot) {
  std::vector<TransactionId> ids;
  ids.reserve(snapshot->xcnt + 2);
  visit_snapshot_ids(snapshot, [&](TransactionId xid) { ids.push_back(xid); });
  return ids;
}

DistributedSnapshot widen_snapshot_ids(std::span<const TransactionId> snapshot_ids) {
  const FullTransactionId next_xid = call_postgres([] { return ReadNextFullTransactionId(); });
  DistributedSnapshot snapshot{.xmax = widen_xid(snapshot_ids.front(), next_xid)};
  auto& gxids = snapshot.running_gxids;
  gxids.reserve(snapshot_ids.size() - 1);
  for (const TransactionId xid : snapshot_ids.subspan(1)) gxids.push_back(widen_xid(xid, next_xid));
  std::ranges::sort(gxids);
  gxids.erase(std::ranges::unique(gxids).begin(), gxids.end());
  return snapshot;
}

uint64_t insert_empty_wal_record() {
  return call_postgres([] {
    const char content = 0;
    XLogBeginInsert();
    XLogRegisterData(&content, sizeof content);
    return XLogInsert(RM_XLOG_ID, XLOG_NOOP);
  });
}

LoggedGxid assign_unique_gxid() {
  const LoggedGxid logged = assign_logged_gxid();
  // With a standby, every id is made durable at once. If the standby is lost, a transaction then
  // fails here, before it takes row locks for a commit that could not succeed.
  if (!is_gxid_unique(logged.gxid) || is_standby_required()) make_gxid_durable(logged);
  return logged;
}

void make_assigned_gxid_unique() {
  const Gxid gxid = U64FromFullTransactionId(GetTopFullTransactionIdIfAny());
  if (gxid != kInvalidGxid && !is_gxid_unique(gxid)) make_gxid_durable(assign_logged_gxid());
}

void make_gxid_durable(LoggedGxid logged) {
  flush_gxid(logged, [](uint64_t position) {
    require_replicated(position);
    return true;
  });
}

Gxid try_assign_durable_gxid() {
  if (is_standby_stalled()) return kInvalidGxid;
  const LoggedGxid logged = is_at_stop_limit() ? log_last_gxid() : assign_logged_gxid();
  return flush_gxid(logged, try_replicate_in_dispatcher) ? logged.gxid : kInvalidGxid;
}

Outcome find_outcome(Gxid gxid) {
  return call_postgres([&] {
    const FullTransactionId next_xid = ReadNextFullTransactionId();
    const auto xid = static_cast<TransactionId>(gxid);
    Outcome outcome = Outcome::kUnknown;
    LWLockAcquire(XactTruncationLock, LW_SHARED);
    if (gxid < U64FromFullTransactionId(next_xid) &&
        gxid >= widen_xid(TransamVariables->oldestClogXid, next_xid)) {
      // The process array is checked before pg_xact, because a commit sets its status in pg_xact
      // before it leaves the array. A transaction that was running at a crash has no status there,
      // so every finished transaction that is not marked as committed has aborted.
      if (TransactionIdIsInProgress(xid)) {
        outcome = Outcome::kRunning;
      } else {
        outcome = TransactionIdDidCommit(xid) ? Outcome::kCommitted : Outcome::kAborted;
      }
    }
    LWLockRelease(XactTruncationLock);
    return outcome;
  });
}

}  // namespace mpp
