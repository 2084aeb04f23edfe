#include "coordinator/cluster/shared/commit_pause.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "catalog/pg_extension_d.h"
#include "storage/lock.h"
}

namespace mpp {
namespace {

// The lock tag names an extension in the invalid database, so it collides with no real object. An
// advisory lock is unsuitable, because every role could take it and block all commits.
bool acquire_pause_lock(LOCKMODE mode, bool is_conditional) {
  LOCKTAG tag;
  SET_LOCKTAG_OBJECT(tag, InvalidOid, ExtensionRelationId, InvalidOid, 0);
  return LockAcquire(&tag, mode, false, is_conditional) != LOCKACQUIRE_NOT_AVAIL;
}

}  // namespace

bool exclude_commit_pause(bool is_conditional) {
  return call_postgres([&] { return acquire_pause_lock(ShareLock, is_conditional); });
}

}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_pause_commits);
Datum mpp_pause_commits(FunctionCallInfo /*fcinfo*/) {
  mpp::acquire_pause_lock(ExclusiveLock, false);
  PG_RETURN_VOID();
}
}
