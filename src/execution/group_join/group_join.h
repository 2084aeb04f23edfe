#pragma once

#include <memory>

#include "execution/pipeline/pipeline.h"

namespace mpp {

// For an aggregation with AggregateOperator::group_join.
std::unique_ptr<PhysicalOperator> make_group_join(const SliceContext& slice, const PlanNode& node,
                                                  InputRequirements requirements);

}  // namespace mpp
