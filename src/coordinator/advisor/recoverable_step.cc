#include "coordinator/advisor/recoverable_step.h"

#include "coordinator/query/executor/speculative_run.h"
#include "postgres/error_boundary.h"

namespace mpp {

bool try_step(absl::FunctionRef<void()> function) {
  const std::optional<Error> failure = run_speculatively(function, [](const Error& error) {
    const std::string& code = error.get_info().sqlstate;
    return !code.starts_with("40") && !code.starts_with("53") && !code.starts_with("57") &&
           code != "55P03";
  });
  if (failure) call_postgres([&] { elog(DEBUG1, "view advice omitted: %s", failure->what()); });
  return !failure;
}

}  // namespace mpp
