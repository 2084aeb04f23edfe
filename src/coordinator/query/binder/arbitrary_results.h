#pragma once

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

// Returns whether two evaluations of `query` with one snapshot could select different rows.
// C-style code.
bool has_arbitrary_result(Query* query);

}  // namespace mpp
