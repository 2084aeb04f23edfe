#include "coordinator/cluster/shared/gxid_block.h"

#include <algorithm>

#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/start_positions.h"
#include "postgres/settings.h"

#include "postgres/server.h"

extern "C" {
#include "access/transam.h"
#include "access/xlog_internal.h"
#include "storage/lwlock.h"
}

namespace mpp {
namespace {

// See also postgres/resource_manager.h. This resource manager writes no records.
constexpr RmgrId kResourceManagerId = 214;

// PostgreSQL creates a page of pg_xact, pg_subtrans or pg_commit_ts when it assigns the first id of
// the page, so that id must not be skipped. A page of pg_xact is a multiple of one of pg_subtrans.
constexpr uint64_t kIdsPerSubtransactionPage = BLCKSZ / sizeof(TransactionId);
constexpr uint64_t kIdsPerCommitTimePage = BLCKSZ / (sizeof(TimestampTz) + sizeof(RepOriginId));

// The startup process calls this after the last record, in crash recovery and at a promotion. After
// a clean shutdown, the checkpoint has the exact next id.
void skip_rest_of_block() {
  note_end_of_recovery();
  LWLockAcquire(XidGenLock, LW_EXCLUSIVE);
  FullTransactionId& next_xid = TransamVariables->nextXid;
  if (get_node_role() == NodeRole::kCoordinator)
    get_shared_state().replayed_next_gxid = U64FromFullTransactionId(next_xid);
  // Otherwise the ids have just wrapped around, and none of this block was assigned.
  if (XidFromFullTransactionId(next_xid) != FirstNormalTransactionId) {
    next_xid =
        FullTransactionIdFromU64(get_gxid_block_end(U64FromFullTransactionId(next_xid) - 1) - 1);
    FullTransactionIdAdvance(&next_xid);
  }
  LWLockRelease(XidGenLock);
}

}  // namespace

Gxid get_gxid_block_end(Gxid gxid) {
  const uint64_t xid = static_cast<TransactionId>(gxid);
  return gxid + std::min(kIdsPerSubtransactionPage - xid % kIdsPerSubtransactionPage,
                         kIdsPerCommitTimePage - xid % kIdsPerCommitTimePage);
}

void register_gxid_block_skip() {
  static const RmgrData resource_manager{.rm_name = "pg_mpp_gxid",
                                         .rm_cleanup = skip_rest_of_block};
  RegisterCustomRmgr(kResourceManagerId, &resource_manager);
}

}  // namespace mpp
