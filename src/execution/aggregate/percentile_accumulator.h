#pragma once

#include <memory>
#include <span>
#include <vector>

#include "execution/aggregate/accumulator.h"

namespace mpp {

// Returns one accumulator for each of `calls` that is a kPercentile, and null for the others. Calls
// with the same argument and weight share their copy of the values.
std::vector<std::unique_ptr<Accumulator>> make_percentile_accumulators(
    std::span<const AggregateDefinition> calls);

}  // namespace mpp
