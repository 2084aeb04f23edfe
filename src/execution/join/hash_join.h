#pragma once

#include <memory>

#include "execution/pipeline/pipeline.h"

namespace mpp {

// Runs a JoinOperator of any kind, with or without keys.
std::unique_ptr<PhysicalOperator> make_hash_join(const SliceContext& slice, const PlanNode& node,
                                                 InputRequirements requirements);

}  // namespace mpp
