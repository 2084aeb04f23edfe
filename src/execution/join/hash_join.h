#pragma once

#include <memory>

#include "execution/join/join_layout.h"
#include "execution/pipeline/pipeline.h"

namespace mpp {

// Returns the layout of the join `node` if it emits `output_columns`. The build side of a cached
// broadcast does not depend on them.
JoinLayout make_join_layout(const QueryContext& query, const PlanNode& node,
                            const std::vector<ColumnId>& output_columns);

// Runs a JoinOperator of any kind, with or without keys.
std::unique_ptr<PhysicalOperator> make_hash_join(const SliceContext& slice, const PlanNode& node,
                                                 InputRequirements requirements);

}  // namespace mpp
