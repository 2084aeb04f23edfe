#include "coordinator/cluster/session/transaction_wait.h"

#include <algorithm>
#include <atomic>
#include <span>
#include <vector>

#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/subtrans.h"
#include "access/xact.h"
#include "storage/lmgr.h"
#include "storage/lock.h"
#include "storage/proc.h"
}

namespace mpp {
namespace {

// Written only by its session.
struct Slot {
  // The session's latest transaction that wrote in a subtransaction.
  std::atomic<Gxid> gxid;
  // The xid of the innermost open subtransaction that has writes; invalid if there is none.
  std::atomic<TransactionId> subtransaction_xid;
  std::atomic<uint64_t> rollback_count;
};

Slot* slots;

// The innermost subtransaction that has writes and its ancestors, outermost first.
std::vector<TransactionId> writing_xids;
// The transaction and rollback count for which this session last repeated a request.
std::pair<Gxid, uint64_t> last_seen_rollback;

void publish_innermost_subtransaction() {
  slots[MyProcNumber].subtransaction_xid =
      writing_xids.empty() ? InvalidTransactionId : writing_xids.back();
}

}  // namespace

void note_subtransaction_write(Gxid gxid) {
  if (!IsSubTransaction()) return;
  Slot& slot = slots[MyProcNumber];
  if (slot.gxid != gxid) {
    slot.rollback_count = 0;
    slot.gxid = gxid;
  }
  const auto known_xid =
      writing_xids.empty() ? static_cast<TransactionId>(gxid) : writing_xids.back();
  std::vector<TransactionId> new_xids;
  for (TransactionId xid = call_postgres(GetCurrentTransactionId); xid != known_xid;
       xid = call_postgres([&] { return SubTransGetParent(xid); })) {
    new_xids.push_back(xid);
  }
  writing_xids.insert(writing_xids.end(), new_xids.rbegin(), new_xids.rend());
  publish_innermost_subtransaction();
}

void note_subtransaction_rollback() { ++slots[MyProcNumber].rollback_count; }

void note_subtransaction_end() {
  if (writing_xids.empty() || writing_xids.back() != GetCurrentTransactionIdIfAny()) return;
  writing_xids.pop_back();
  publish_innermost_subtransaction();
}

void wait_for_lock_release(Gxid gxid) {
  const std::span all_slots(slots, MaxBackends);
  const auto slot =
      std::ranges::find(all_slots, gxid, [](const Slot& entry) { return entry.gxid.load(); });
  if (slot != all_slots.end()) {
    const TransactionId xid = slot->subtransaction_xid;
    // The holder may have rolled back its subtransaction after the node reported the conflict. The
    // request is therefore repeated once for each new rollback.
    const std::pair rollback{gxid, slot->rollback_count.load()};
    if (rollback.second > 0 && std::exchange(last_seen_rollback, rollback) != rollback) return;
    // XactLockTableWait() would go on to wait for the parent.
    if (TransactionIdIsValid(xid) && slot->gxid == gxid) {
      return call_postgres([&] {
        LOCKTAG tag;
        SET_LOCKTAG_TRANSACTION(tag, xid);
        LockAcquire(&tag, ShareLock, false, false);
        LockRelease(&tag, ShareLock, false);
      });
    }
  }
  call_postgres(
      [&] { XactLockTableWait(static_cast<TransactionId>(gxid), nullptr, nullptr, XLTW_None); });
}

void initialize_transaction_waits() {
  add_shared_memory(
      "mpp subtransactions", [] { return MaxBackends * sizeof(Slot); },
      [](void* memory) { slots = static_cast<Slot*>(memory); });
}

}  // namespace mpp
