#pragma once

#include <absl/functional/function_ref.h>

namespace mpp {

// Runs `function` in a subtransaction, which is rolled back if it throws. The caller may then catch
// a PostgresError and continue. `function` allocates in the caller's memory context, but its
// resources belong to the subtransaction unless it switches to another resource owner.
void run_in_subtransaction(absl::FunctionRef<void()> function);

// Keeps run_in_subtransaction() from starting a new command, which would make the catalog changes
// of the current one visible. Precondition: the transaction has an id, and the rest of the command
// runs only read-only queries.
void preserve_current_command();

}  // namespace mpp
