#include "coordinator/query/executor/statement_context.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/query/binder/constant_folder.h"

extern "C" {
#include "catalog/namespace.h"
#include "miscadmin.h"
#include "utils/guc.h"
}

namespace mpp {

StatementContext::StatementContext()
    : role_oid_(GetUserId()), search_path_(namespace_search_path) {}

void StatementContext::run_in_context(absl::FunctionRef<void()> function) const {
  Oid current_role_oid = InvalidOid;
  int security_flags = 0;
  GetUserIdAndSecContext(&current_role_oid, &security_flags);
  if (current_role_oid == role_oid_ && search_path_ == namespace_search_path) return function();
  const int nesting_level = NewGUCNestLevel();
  SetUserIdAndSecContext(role_oid_, security_flags | SECURITY_LOCAL_USERID_CHANGE);
  const absl::Cleanup restore_context = [&] {
    AtEOXact_GUC(false, nesting_level);
    SetUserIdAndSecContext(current_role_oid, security_flags);
  };
  call_postgres([&] {
    set_config_option("search_path", search_path_.c_str(), PGC_USERSET, PGC_S_SESSION,
                      GUC_ACTION_SAVE, true, 0, false);
  });
  function();
}

void StatementContext::check_function_privileges(void* node) const {
  if (role_oid_ == GetUserId()) return;
  visit_descendants(node, [&](Node* part, Index) { check_execute_privileges(part, role_oid_); });
}

}  // namespace mpp
