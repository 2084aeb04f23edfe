#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "common/error.h"

namespace mpp {

// Runs `function` in a subtransaction. If it fails with an error for which `is_recoverable` holds,
// returns that error.
std::optional<Error> run_speculatively(absl::FunctionRef<void()> function,
                                       absl::FunctionRef<bool(const Error&)> is_recoverable);

}  // namespace mpp
