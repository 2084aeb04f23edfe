#pragma once

#include "coordinator/analysis/function_properties.h"

namespace mpp {

// Returns whether UserCode::kRefused refuses code with these properties.
inline bool is_user_code(const FunctionProperties& code) {
  return code.is_user_defined || code.may_run_query || code.effect != Effect::kNone;
}

// Enforces UserCode::kRefused. Called when the executor prepares a call of `function_oid`, which
// includes the simplification of a constant expression. C-style code.
void check_user_code(Oid function_oid);

}  // namespace mpp
