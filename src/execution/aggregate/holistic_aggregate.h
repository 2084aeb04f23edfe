#pragma once

#include <memory>

#include "execution/operator.h"

namespace mpp {

// Returns an aggregation that computes each group from all its rows in one table, and so never
// merges results. Precondition: it has keys.
std::unique_ptr<BlockingOperator> make_holistic_aggregate(const OperatorContext& context);

}  // namespace mpp
