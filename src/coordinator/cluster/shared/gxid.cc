#include "coordinator/cluster/shared/gxid.h"

#include <algorithm>

#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/gxid_block.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/stale_disk_check.h"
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

struct LoggedGxid {
  Gxid gxid = kInvalidGxid;
  // The end of a WAL record with this id or a higher one; 0 if the id was already durable.
  uint64_t record_end = 0;
};

std::atomic<uint64_t> durable_gxid_position = 0;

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
  // The position of log_last_gxid() can be within a record, but only at the end of a page.
  if (logged.record_end % XLOG_BLCKSZ != 0) raise_atomic(durable_gxid_position, logged.record_end);
  return true;
}

void make_current_gxid_durable() {
  flush_gxid(assign_logged_gxid(), [](uint64_t position) {
    require_replicated(position);
    return true;
  });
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

Gxid assign_unique_gxid() {
  const Gxid gxid =
      call_postgres([] { return U64FromFullTransactionId(GetTopFullTransactionId()); });
  // Beside a restarted standby, this wait fails with the remedy, unlike one for a lost node.
  if (!is_gxid_unique(gxid) || !is_standby_accepted()) make_current_gxid_durable();
  return gxid;
}

void make_assigned_gxid_unique() {
  const Gxid gxid = U64FromFullTransactionId(GetTopFullTransactionIdIfAny());
  if (gxid != kInvalidGxid && !is_gxid_unique(gxid)) make_current_gxid_durable();
}

void prepare_gxid_for_votes() {
  if (get_cluster_version() < kGxidBlockVersion) make_current_gxid_durable();
}

Gxid try_assign_durable_gxid() {
  if (is_standby_stalled()) return kInvalidGxid;
  const LoggedGxid logged = is_at_stop_limit() ? log_last_gxid() : assign_logged_gxid();
  return flush_gxid(logged, try_replicate_in_dispatcher) ? logged.gxid : kInvalidGxid;
}

uint64_t get_durable_gxid_position() { return durable_gxid_position; }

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
