#include "coordinator/query/analysis/user_code_check.h"

#include "coordinator/query/analysis/function_properties.h"
#include "postgres/error_boundary.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "utils/lsyscache.h"
}

namespace mpp {

void check_user_code(Oid function_oid) {
  if (!is_user_code_refused()) return;
  const bool is_refused = call_cpp([&] {
    const FunctionProperties function = analyze_function(function_oid);
    return function.is_user_defined || function.may_run_query || function.effect != Effect::kNone;
  });
  if (!is_refused) return;
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
          errmsg("cannot call function %s in an internal operation", get_func_name(function_oid)));
}

}  // namespace mpp
