#pragma once

#include "postgres/server.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

// As ExecInitExpr() without a parent. The result also checks for interrupts within a call of
// translate(), whose time is the product of its arguments' lengths. C-style code.
// Changes `expression` so that long lists of constants are searched by hash.
ExprState* compile_interruptible_expression(Expr* expression);

}  // namespace mpp
