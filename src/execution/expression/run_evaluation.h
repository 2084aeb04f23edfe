#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "common/vector.h"

namespace mpp {

// Returns `function(arguments)`, where a row's result depends only on that row. If most rows are
// identical to their predecessors, as sorted columns and the totals of window partitions are, it
// evaluates only the first row of each run. Precondition: there is an argument, and it has rows.
Vector evaluate_per_run(std::span<const Vector> arguments,
                        absl::FunctionRef<Vector(std::span<const Vector>)> function);

}  // namespace mpp
