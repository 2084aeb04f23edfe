#pragma once

// The one way in which the extension works on objects that its caller has not named, or that belong
// to another role. coordinator/README.md lists the entry points.

#include <cstdint>

#include "postgres/server.h"

namespace mpp {

// PostgreSQL evaluates expressions whenever it loads a partition key, an index, a statistics object
// or a domain. The owners of those objects, and of the functions that they call, can change them at
// any time.
enum class UserCode : uint8_t {
  // For work that evaluates the expressions of a table as that table's owner. The current user
  // must be able to SET ROLE to that owner (42501), because it controls the session: a PL/pgSQL
  // function keeps the types that its first call has found, whatever the later search_path.
  kAllowed,
  // A call of a function that is user-defined, has a side effect or runs a query raises 42501.
  kRefused,
};

// While this object exists, the session runs as `role_oid` in a security-restricted operation, with
// the search path "pg_catalog, pg_temp". No function can undo that with SET ROLE, and changed
// settings are restored at the end. An inner scope cannot
// allow the code that an outer one refuses. The constructor throws PostgresError.
class RestrictedRoleScope {
 public:
  RestrictedRoleScope(Oid role_oid, UserCode user_code);
  RestrictedRoleScope(const RestrictedRoleScope&) = delete;
  RestrictedRoleScope& operator=(const RestrictedRoleScope&) = delete;
  ~RestrictedRoleScope();

 private:
  const bool was_user_code_refused_;
  Oid previous_user_oid_ = InvalidOid;
  int previous_security_flags_ = 0;
  int settings_level_ = 0;
};

// Sets a setting until the innermost RestrictedRoleScope ends. Throws PostgresError.
void set_scoped_setting(const char* name, const char* value);

// Returns whether a scope with UserCode::kRefused exists.
bool is_user_code_refused();

}  // namespace mpp
