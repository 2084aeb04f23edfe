#include "postgres/replication_queue.h"

#include "postgres/server.h"

extern "C" {
#include "replication/walsender_private.h"
#include "storage/proc.h"
}

namespace mpp {

namespace {

PGPROC* get_waiter(dlist_node* node) {
  return reinterpret_cast<PGPROC*>(reinterpret_cast<char*>(node) - offsetof(PGPROC, syncRepLinks));
}

void raise_confirmed_position(int mode, XLogRecPtr position) {
  if (position <= WalSndCtl->lsn[mode]) return;
  WalSndCtl->lsn[mode] = position;
  for (dlist_head* queue = &WalSndCtl->SyncRepQueue[mode]; !dlist_is_empty(queue);) {
    PGPROC* waiter = get_waiter(queue->head.next);
    if (waiter->waitLSN > position) break;
    dlist_delete_thoroughly(&waiter->syncRepLinks);
    // The waiter reads its state without the lock, and must then find itself outside the queue.
    pg_write_barrier();
    waiter->syncRepState = SYNC_REP_WAIT_COMPLETE;
    SetLatch(&waiter->procLatch);
  }
}

}  // namespace

void raise_confirmed_positions(uint64_t write_position, uint64_t flush_position,
                               uint64_t replay_position) {
  LWLockAcquire(SyncRepLock, LW_EXCLUSIVE);
  raise_confirmed_position(SYNC_REP_WAIT_WRITE, write_position);
  raise_confirmed_position(SYNC_REP_WAIT_FLUSH, flush_position);
  raise_confirmed_position(SYNC_REP_WAIT_APPLY, replay_position);
  LWLockRelease(SyncRepLock);
}

void reset_confirmed_positions() {
  LWLockAcquire(SyncRepLock, LW_EXCLUSIVE);
  for (XLogRecPtr& position : WalSndCtl->lsn) position = InvalidXLogRecPtr;
  LWLockRelease(SyncRepLock);
}

// The queue is ordered by position.
void join_flush_queue(uint64_t position) {
  MyProc->waitLSN = position;
  MyProc->syncRepState = SYNC_REP_WAITING;
  dlist_head& queue = WalSndCtl->SyncRepQueue[SYNC_REP_WAIT_FLUSH];
  dlist_node* previous = queue.head.prev;
  while (previous != &queue.head && get_waiter(previous)->waitLSN > position)
    previous = previous->prev;
  dlist_insert_after(previous, &MyProc->syncRepLinks);
}

}  // namespace mpp
