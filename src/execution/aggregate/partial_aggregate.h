#pragma once

#include <memory>

#include "execution/pipeline/pipeline.h"

namespace mpp {

// Returns one task's share of an AggregateOperator with is_partial. It never spills: it emits its
// groups when they exceed the memory budget, and passes rows through while grouping does not reduce
// them. The input has the output_columns of the node's child; the output has `output_columns`.
std::unique_ptr<Transform> make_partial_aggregate(const OperatorContext& context,
                                                  std::span<const ColumnId> output_columns);

}  // namespace mpp
