#pragma once

// PostgreSQL's executor runs a recursive CTE. Without a filter, each step would gather every table
// that it joins. C-style code.

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

void define_recursion_settings();

// Restricts each large distributed table that a step equates with its working table to the keys of
// that working table. The data nodes apply those filters.
void add_recursion_filters(Query* statement);

}  // namespace mpp
