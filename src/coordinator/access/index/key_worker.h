#pragma once

// PostgreSQL evaluates an index only for the new row, but a check here also evaluates it for
// existing ones. A role that may not read those must not influence the code that receives them, so
// a parallel worker runs that code. It has the session's role, settings, locks and uncommitted
// changes, and thus computes the same keys, but none of its compiled functions or temporary
// objects. It cannot write, and sends the client no message of that code.

#include <absl/functional/function_ref.h>

#include "coordinator/access/index/conflict_index.h"

namespace mpp {

struct KeyRequest {
  Relation table = nullptr;
  Relation index = nullptr;
  // Whether to omit the row with a locator.
  absl::FunctionRef<bool(int64_t)> is_skipped;
  // If not null, the worker returns only the first key that conflicts with this one.
  const IndexRow* searched_key = nullptr;
};

// Visits the keys of the table's current rows, and returns the number of rows. A key is valid
// during its visit, or, if it was searched, as long as the current memory context. Throws Error or
// PostgresError, with 42501 if the index needs a shadowing object (name_guard.h).
int64_t visit_keys_in_worker(const KeyRequest& request,
                             absl::FunctionRef<void(const IndexRow&)> visit);

}  // namespace mpp
