#pragma once

#include "execution/plan.h"

namespace mpp {

// Replaces the columns that merely rename another by that column. Returns the root's output columns
// after the replacement.
std::vector<ColumnId> remove_column_aliases(PlanNode& root, std::vector<ColumnId> output_columns);

// Removes the definitions that `output_columns` do not depend on, and sets the output_columns of
// every node. Precondition: `output_columns` has no duplicates.
void prune_columns(PlanNode& node, std::vector<ColumnId> output_columns);

}  // namespace mpp
