#include "postgres/restricted_role_scope.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "utils/acl.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

bool has_refusing_scope = false;

}  // namespace

RestrictedRoleScope::RestrictedRoleScope(Oid role_oid, UserCode user_code)
    : was_user_code_refused_(has_refusing_scope) {
  call_postgres([&] {
    if (user_code == UserCode::kAllowed) check_can_set_role(GetUserId(), role_oid);
    settings_level_ = NewGUCNestLevel();
    RestrictSearchPath();
  });
  GetUserIdAndSecContext(&previous_user_oid_, &previous_security_flags_);
  SetUserIdAndSecContext(role_oid, previous_security_flags_ | SECURITY_RESTRICTED_OPERATION);
  has_refusing_scope |= user_code == UserCode::kRefused;
}

// An Error that is not a PostgresError may be caught without a rollback, so this also runs during
// unwinding. AtEOXact_GUC() then ends the levels that the failed code has left open.
RestrictedRoleScope::~RestrictedRoleScope() {
  has_refusing_scope = was_user_code_refused_;
  AtEOXact_GUC(false, settings_level_);
  SetUserIdAndSecContext(previous_user_oid_, previous_security_flags_);
}

void set_scoped_setting(const char* name, const char* value) {
  call_postgres([&] {
    set_config_option(name, value, PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
  });
}

bool is_user_code_refused() { return has_refusing_scope; }

}  // namespace mpp
