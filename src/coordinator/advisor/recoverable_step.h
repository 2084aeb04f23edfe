#pragma once

#include <absl/functional/function_ref.h>

namespace mpp {

// Runs `function` in a subtransaction. Returns false after an error that is due to the analyzed
// statement, such as a dropped table, and logs it at DEBUG1. A cancellation, a lock timeout or a
// lack of resources propagates.
bool try_step(absl::FunctionRef<void()> function);

}  // namespace mpp
