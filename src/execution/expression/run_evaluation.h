#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "common/vector.h"

namespace mpp {

// Returns the first row of each run of identical rows, or none if the runs have fewer than
// `min_mean_length` rows on average. Precondition: there is a column.
std::vector<uint32_t> find_run_starts(std::span<const Vector> columns, uint32_t min_mean_length);

// Returns `function(arguments)`. The result for a row must depend only on that row. If most rows
// are identical to their predecessors, as in sorted columns and the totals of window partitions,
// only the first row of each run is evaluated. Precondition: there is an argument, and it has rows.
Vector evaluate_per_run(std::span<const Vector> arguments,
                        absl::FunctionRef<Vector(std::span<const Vector>)> function);

}  // namespace mpp
