#include "coordinator/query/executor/speculative_run.h"

#include "coordinator/write/transaction_writes.h"
#include "postgres/subtransaction.h"

namespace mpp {

std::optional<Error> run_speculatively(absl::FunctionRef<void()> function,
                                       absl::FunctionRef<bool(const Error&)> is_recoverable) {
  // The writes of an enclosing statement must not be rolled back, nor their errors be ignored.
  get_write_buffers().flush_all();
  try {
    run_in_subtransaction(function);
    return std::nullopt;
  } catch (const Error& error) {
    if (!is_recoverable(error)) throw;
    return Error(error.get_info());
  }
}

}  // namespace mpp
