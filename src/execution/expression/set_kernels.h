#pragma once

// Native set-returning functions, which are named by their pg_proc.prosrc.

#include "common/vector.h"
#include "execution/expression.h"

namespace mpp {

bool has_set_kernel(const Expression& call);

// Sets `results` to the function's values and to the index of each one's argument row, from result
// `skipped_count` of the first row on. Returns the number of rows whose results are complete.
// Precondition: has_set_kernel(call).
uint32_t run_set_kernel(const Expression& call, const Batch& arguments, int64_t skipped_count,
                        Batch& results);

}  // namespace mpp
