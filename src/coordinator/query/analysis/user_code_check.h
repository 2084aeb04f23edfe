#pragma once

#include "postgres/server.h"

namespace mpp {

// Enforces UserCode::kRefused. Called when the executor prepares a call of `function_oid`, which
// includes the simplification of a constant expression. C-style code.
void check_user_code(Oid function_oid);

}  // namespace mpp
