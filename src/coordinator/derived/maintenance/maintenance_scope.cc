#include "coordinator/derived/maintenance/maintenance_scope.h"

#include "coordinator/cluster/session/transaction.h"

extern "C" {
#include "access/xact.h"
#include "utils/guc.h"
}

namespace mpp {

MaintenanceScope::MaintenanceScope(Oid owner_oid) {
  GetUserIdAndSecContext(&previous_user_oid_, &previous_security_flags_);
  call_postgres([&] {
    SetUserIdAndSecContext(owner_oid, previous_security_flags_ | SECURITY_RESTRICTED_OPERATION);
    settings_level_ = NewGUCNestLevel();
    RestrictSearchPath();
    set_config_option("row_security", "off", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0,
                      false);
    CommandCounterIncrement();
    PushCopiedSnapshot(GetLatestSnapshot());
  });
  base_ = make_read_context(GetActiveSnapshot()).snapshot;
}

// After an exception, the abort of the transaction or subtransaction restores the state.
MaintenanceScope::~MaintenanceScope() {
  if (std::uncaught_exceptions() > exception_count_) return;
  PopActiveSnapshot();
  AtEOXact_GUC(false, settings_level_);
  SetUserIdAndSecContext(previous_user_oid_, previous_security_flags_);
}

}  // namespace mpp
