#pragma once

#include <memory>
#include <span>

#include "execution/pipeline/pipeline.h"

namespace mpp {

// The transform of a RankFilterOperator. Its input has the output_columns of the node's child.
std::unique_ptr<Transform> make_rank_filter(const OperatorContext& context,
                                            std::span<const ColumnId> output_columns);

}  // namespace mpp
