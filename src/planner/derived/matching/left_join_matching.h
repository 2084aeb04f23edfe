#pragma once

// Compares the left joins of a view with the joins of a query block.

#include "planner/derived/matching/view_mapping.h"

namespace mpp {

// Returns whether the block joins the nullable side of each of the view's left joins on equivalent
// conditions. `input_indexes` are those of `mapping`. `conjuncts` are the block's filters on those
// inputs, in the pattern's columns. If the block has an inner join instead, its conditions among
// `conjuncts` are replaced by a filter on the view's hidden key.
bool match_left_joins(const QueryBlock& block, const ViewMapping& mapping,
                      std::span<const size_t> input_indexes, std::vector<Expression>& conjuncts);

}  // namespace mpp
