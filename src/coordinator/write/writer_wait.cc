#include "coordinator/write/writer_wait.h"

#include "coordinator/cluster/session/transaction.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "storage/lock.h"
#include "storage/proc.h"
#include "storage/procarray.h"
}

namespace mpp {
namespace {

// Every rollback to a savepoint ends the innermost open subtransaction. The list is read without a
// lock; a stale entry costs a retry, and a missed one a wait for the whole transaction.
bool wait_for_innermost_subtransaction(TransactionId xid) {
  const PGPROC* writer = BackendPidGetProc(BackendXidGetPid(xid));
  if (writer == nullptr) return false;
  for (int index = writer->subxidStatus.count - 1; index >= 0; --index) {
    const TransactionId subtransaction_xid = writer->subxids.xids[index];
    if (writer->xid != xid) return false;
    LOCKTAG tag;
    SET_LOCKTAG_TRANSACTION(tag, subtransaction_xid);
    const bool is_open = LockAcquire(&tag, ShareLock, false, true) == LOCKACQUIRE_NOT_AVAIL;
    if (is_open) LockAcquire(&tag, ShareLock, false, false);
    LockRelease(&tag, ShareLock, false);
    if (is_open) return true;
  }
  return false;
}

}  // namespace

void wait_for_writer(Gxid gxid, NodeIndex node_index) {
  const auto xid = static_cast<TransactionId>(gxid);
  if (call_postgres([&] { return wait_for_innermost_subtransaction(xid); })) return;
  wait_for_transaction(gxid, node_index);
}

}  // namespace mpp
