#include "coordinator/derived/catalog/write_protection.h"

#include "coordinator/derived/catalog/state_rows.h"
#include "coordinator/derived/catalog/storage_table.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "utils/acl.h"
#include "utils/lsyscache.h"
}

namespace mpp {

bool check_derived_writes(const List* permissions, bool should_report_error) {
  foreach_node(RTEPermissionInfo, permission, permissions) {
    if ((permission->requiredPerms & ~ACL_SELECT) == 0 ||
        superuser_arg(OidIsValid(permission->checkAsUser) ? permission->checkAsUser : GetUserId()))
      continue;
    if (!is_storage_table(permission->relid) && permission->relid != call_cpp(find_state_table))
      continue;
    if (should_report_error)
      aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_TABLE, get_rel_name(permission->relid));
    return false;
  }
  return true;
}

}  // namespace mpp
