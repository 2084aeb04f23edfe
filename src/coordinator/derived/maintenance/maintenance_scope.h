#pragma once

#include "postgres/postgres_objects.h"
#include "transaction/snapshot.h"

namespace mpp {

// While this object exists, the session runs as `owner_oid` in a security-restricted operation with
// fixed settings, and the latest snapshot is active at every isolation level. The constructor
// throws Error or PostgresError.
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
  Oid previous_user_oid_ = InvalidOid;
  int previous_security_flags_ = 0;
  int settings_level_ = 0;
  DistributedSnapshot base_;
};

}  // namespace mpp
