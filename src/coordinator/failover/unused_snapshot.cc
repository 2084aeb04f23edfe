#include "coordinator/failover/unused_snapshot.h"

#include <algorithm>

#include "coordinator/cluster/shared/held_snapshots.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "storage/lock.h"
#include "storage/proc.h"
#include "storage/sinvaladt.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

Snapshot find_active_snapshot() { return ActiveSnapshotSet() ? GetActiveSnapshot() : nullptr; }

Snapshot find_transaction_snapshot() {
  return FirstSnapshotSet && IsolationUsesXactSnapshot() ? GetTransactionSnapshot() : nullptr;
}

// A snapshot's arrays have no spare capacity, and are freed with it.
template <typename Count>
void copy_ids(const TransactionId* source, Count source_count, TransactionId*& target,
              Count& target_count) {
  if (source_count > target_count || target == nullptr) {
    target = static_cast<TransactionId*>(
        MemoryContextAlloc(TopTransactionContext, source_count * sizeof(TransactionId)));
  }
  std::copy_n(source, source_count, target);
  target_count = source_count;
}

}  // namespace

bool holds_earlier_snapshot() {
  const SnapshotData* active_snapshot = find_active_snapshot();
  const SnapshotData* transaction_snapshot = find_transaction_snapshot();
  bool has_other = false;
  visit_held_snapshots([&](Snapshot snapshot) {
    has_other |= snapshot != active_snapshot && snapshot != transaction_snapshot;
  });
  return has_other;
}

UnusedSnapshot::UnusedSnapshot() : is_xmin_released_(!holds_earlier_snapshot()) {
  InvalidateCatalogSnapshot();
  if (is_xmin_released_) MyProc->xmin = InvalidTransactionId;
}

void UnusedSnapshot::end_recovery_conflict() const {
  if (!is_xmin_released_) return;
  call_postgres([] {
    VirtualXactLockTableCleanup();
    const VirtualTransactionId id{MyProcNumber, GetNextLocalTransactionId()};
    VirtualXactLockTableInsert(id);
    MyProc->vxid.lxid = id.localTransactionId;
  });
}

void UnusedSnapshot::advance() const {
  if (!FirstSnapshotSet) return;
  call_postgres([&] {
    const Snapshot snapshots[] = {find_active_snapshot(), find_transaction_snapshot()};
    if (snapshots[0] == nullptr && snapshots[1] == nullptr) return;
    // This sets the session's xmin again.
    const SnapshotData& latest = *GetLatestSnapshot();
    for (Snapshot snapshot : snapshots) {
      if (snapshot == nullptr) continue;
      // The registered snapshots are ordered by xmin. A lower one than necessary is still correct.
      if (is_xmin_released_) snapshot->xmin = latest.xmin;
      snapshot->xmax = latest.xmax;
      copy_ids(latest.xip, latest.xcnt, snapshot->xip, snapshot->xcnt);
      copy_ids(latest.subxip, latest.subxcnt, snapshot->subxip, snapshot->subxcnt);
      snapshot->suboverflowed = latest.suboverflowed;
      snapshot->takenDuringRecovery = latest.takenDuringRecovery;
    }
  });
}

}  // namespace mpp
