#pragma once

// Lets data nodes evaluate expressions with users' functions and with the types of extensions.

#include <string>

#include "coordinator/analysis/postgres_tree.h"
#include "postgres/call_requirements.h"

namespace mpp {

// Returns routines of which the last computes `expression`, whose parameter $N is argument N.
// Returns none if only the session can compute it, or if the user may not call a function in it.
CallRequirements build_routines(Node* expression, size_t argument_count);

// Returns the body of the function as an expression of the arguments, so that kernels can evaluate
// it. Returns null unless the arguments are columns or constants, and the function only chooses
// among results.
Node* inline_user_function(FuncExpr* call);

// Returns the name of the C function `function_oid` if its library is in mpp.node_libraries, and
// else an empty string.
std::string get_extension_symbol(Oid function_oid);

}  // namespace mpp
