#include "coordinator/cluster/session/transaction_wait.h"

#include <algorithm>
#include <atomic>
#include <span>
#include <tuple>
#include <vector>

#include "coordinator/cluster/session/node_client.h"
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
  // The subtransactions of its latest rollback; zeros if there was none.
  alignas(uint64_t) std::atomic<SubtransactionRange> last_rollback;
};

Slot* slots;

// The innermost subtransaction that has writes and its ancestors, outermost first.
std::vector<TransactionId> writing_xids;
// The transaction, the range and the node of the rollback that this session forwarded last.
std::tuple<Gxid, uint32_t, uint32_t, NodeIndex> last_forwarded_rollback;

void publish_innermost_subtransaction() {
  slots[MyProcNumber].subtransaction_xid =
      writing_xids.empty() ? InvalidTransactionId : writing_xids.back();
}

}  // namespace

void note_subtransaction_write(Gxid gxid) {
  if (!IsSubTransaction()) return;
  Slot& slot = slots[MyProcNumber];
  if (slot.gxid != gxid) {
    slot.last_rollback = SubtransactionRange();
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

void note_subtransaction_rollback(Gxid gxid, SubtransactionRange range) {
  if (Slot& slot = slots[MyProcNumber]; slot.gxid == gxid) slot.last_rollback = range;
}

void note_subtransaction_end() {
  if (writing_xids.empty() || writing_xids.back() != GetCurrentTransactionIdIfAny()) return;
  writing_xids.pop_back();
  publish_innermost_subtransaction();
}

void wait_for_lock_release(Gxid gxid, NodeIndex node_index) {
  const std::span all_slots(slots, MaxBackends);
  const auto slot =
      std::ranges::find(all_slots, gxid, [](const Slot& entry) { return entry.gxid.load(); });
  if (slot != all_slots.end()) {
    const TransactionId xid = slot->subtransaction_xid;
    const SubtransactionRange range = slot->last_rollback;
    // Otherwise both values may belong to the session's next transaction.
    if (slot->gxid != gxid) return;
    // The conflict may be with a subtransaction that was rolled back since, and a wait for the rest
    // of the transaction could deadlock. The request is therefore repeated once for each rollback.
    // It could overtake the holder's notification, so this session sends one too.
    const std::tuple rollback{gxid, range.first, range.last, node_index};
    if (range.last != 0 && std::exchange(last_forwarded_rollback, rollback) != rollback) {
      return notify_nodes(
          {&node_index, 1},
          RollbackSubtransactions{{.gxid = gxid, .aborted_subtransactions = {range}}});
    }
    // Waits for the subtransaction only. XactLockTableWait() would continue with a wait for its
    // parent, although a rollback of the subtransaction has released the row lock.
    if (TransactionIdIsValid(xid)) {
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
