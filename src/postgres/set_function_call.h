#pragma once

#include <absl/functional/function_ref.h>
#include <atomic>

#include "common/vector.h"
#include "postgres/server.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

// Sets the parameters of the function's arguments to those of one row. C-style code.
using BindArguments = absl::FunctionRef<void(uint32_t row_index)>;

// Runs the set-returning `function` for the rows of `arguments`, as execution/set_function.h
// describes. `parameters` are those that `bind_arguments` sets.
Vector evaluate_set_function(Expr* function, ParamListInfo parameters, const Batch& arguments,
                             BindArguments bind_arguments, const std::atomic<bool>* should_stop);

}  // namespace mpp
