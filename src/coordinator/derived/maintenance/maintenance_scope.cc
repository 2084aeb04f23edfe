#include "coordinator/derived/maintenance/maintenance_scope.h"

#include "coordinator/cluster/session/transaction.h"

extern "C" {
#include "access/xact.h"
}

namespace mpp {

MaintenanceScope::MaintenanceScope(Oid owner_oid) : role_scope_(owner_oid, UserCode::kRefused) {
  set_scoped_setting("row_security", "off");
  // Another zone can give the name 'UTC' in a view's definition another offset.
  set_scoped_setting("TimeZone", "UTC");
  call_postgres([&] {
    CommandCounterIncrement();
    PushCopiedSnapshot(GetLatestSnapshot());
  });
  base_ = make_read_context(GetActiveSnapshot()).snapshot;
}

// After an exception, the abort of the transaction or subtransaction pops the snapshot.
MaintenanceScope::~MaintenanceScope() {
  if (std::uncaught_exceptions() == exception_count_) PopActiveSnapshot();
}

}  // namespace mpp
