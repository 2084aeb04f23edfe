#include "postgres/replication_queue.h"

#include "postgres/server.h"

extern "C" {
#include "replication/walsender_private.h"
#include "storage/proc.h"
}

namespace mpp {

// The queue is ordered by position.
void join_flush_queue(uint64_t position) {
  MyProc->waitLSN = position;
  MyProc->syncRepState = SYNC_REP_WAITING;
  dlist_head& queue = WalSndCtl->SyncRepQueue[SYNC_REP_WAIT_FLUSH];
  const auto get_position = [](const dlist_node* node) {
    const char* process = reinterpret_cast<const char*>(node) - offsetof(PGPROC, syncRepLinks);
    return reinterpret_cast<const PGPROC*>(process)->waitLSN;
  };
  dlist_node* previous = queue.head.prev;
  while (previous != &queue.head && get_position(previous) > position) previous = previous->prev;
  dlist_insert_after(previous, &MyProc->syncRepLinks);
}

}  // namespace mpp
