#include "coordinator/cluster/shared/logged_file.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "access/generic_xlog.h"
#include "access/xlogutils.h"
#include "catalog/pg_tablespace_d.h"
#include "storage/bufmgr.h"
}

namespace mpp {

void update_block(RelFileNumber file_number, BlockNumber block_number, bool may_create,
                  absl::FunctionRef<bool(Page)> update, absl::FunctionRef<void()> on_logged) {
  call_postgres([&] {
    Relation relation = CreateFakeRelcacheEntry({GLOBALTABLESPACE_OID, InvalidOid, file_number});
    const Buffer buffer =
        may_create ? ExtendBufferedRelTo({.rel = relation}, MAIN_FORKNUM, nullptr,
                                         EB_CREATE_FORK_IF_NEEDED, block_number + 1, RBM_NORMAL)
                   : ReadBuffer(relation, block_number);
    LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
    GenericXLogState* state = GenericXLogStart(relation);
    const bool is_new = PageIsNew(BufferGetPage(buffer));
    Page page = GenericXLogRegisterBuffer(state, buffer, is_new ? GENERIC_XLOG_FULL_IMAGE : 0);
    if (is_new) PageInit(page, BLCKSZ, 0);
    if (update(page)) {
      GenericXLogFinish(state);
      on_logged();
    } else {
      GenericXLogAbort(state);
    }
    UnlockReleaseBuffer(buffer);
    FreeFakeRelcacheEntry(relation);
  });
}

}  // namespace mpp
