#pragma once

// Gives row locks a repeatable order where a statement's rows cannot be read ahead and sorted. The
// scans below its functions, triggers and joins emit their rows in that order instead, as those of
// heap tables do.

#include <absl/functional/function_ref.h>

#include <vector>

#include "coordinator/write/row_wait.h"
#include "storage/schema.h"

struct ModifyTableState;
struct PlanState;
struct ResultRelInfo;

namespace mpp {

// Sorts the scans of distributed tables at or below `source` that decide the order of its rows: by
// the values that they supply for its output columns `key_columns`, or else by the lock order if
// they emit ctids, and then by content. A scan's own filter and target list are still evaluated one
// row at a time. Idempotent. Throws Error or PostgresError.
void install_scan_order(PlanState* source, const std::vector<ColumnNumber>& key_columns = {});

// If `node` assigns a key, makes the sorted scans of its targets emit their rows in the order of
// that key; see key_sorter.h. A scan first locks its rows in the lock order, if they are known to
// reach `node`. Throws Error or PostgresError.
void install_key_order(ModifyTableState* node,
                       absl::FunctionRef<LockTarget(ResultRelInfo*)> make_lock_target);

}  // namespace mpp
