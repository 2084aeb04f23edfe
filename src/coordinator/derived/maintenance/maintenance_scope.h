#pragma once

#include "postgres/postgres_objects.h"
#include "postgres/restricted_role_scope.h"
#include "transaction/snapshot.h"

namespace mpp {

// While this object exists, the session is in a RestrictedRoleScope of `owner_oid` that refuses
// user code, has fixed settings, and the latest snapshot is active at every isolation level. The
// constructor throws Error or PostgresError.
class MaintenanceScope {
 public:
  explicit MaintenanceScope(Oid owner_oid);
  MaintenanceScope(const MaintenanceScope&) = delete;
  MaintenanceScope& operator=(const MaintenanceScope&) = delete;
  ~MaintenanceScope();

  // Returns the active snapshot without the transaction's own writes.
  [[nodiscard]] const DistributedSnapshot& get_base() const { return base_; }

 private:
  const int exception_count_ = std::uncaught_exceptions();
  const RestrictedRoleScope role_scope_;
  DistributedSnapshot base_;
};

}  // namespace mpp
