#include "coordinator/analysis/user_code_check.h"

#include "postgres/error_boundary.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "utils/lsyscache.h"
}

namespace mpp {

void check_user_code(Oid function_oid) {
  if (!is_user_code_refused()) return;
  if (!call_cpp([&] { return is_user_code(analyze_function(function_oid)); })) return;
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
          errmsg("cannot call function %s in an internal operation", get_func_name(function_oid)));
}

}  // namespace mpp
