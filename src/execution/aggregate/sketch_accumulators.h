#pragma once

// AggregateFunction::kDistinctSketch and kPercentileSketch. Their results are encoded states, which
// they also accept as arguments.

#include "execution/aggregate/accumulator.h"

namespace mpp {

std::unique_ptr<Accumulator> make_sketch_accumulator(const AggregateDefinition& call);

// Returns the state of each row of `flat`.
Vector encode_single_sketches(AggregateFunction function, const Vector& flat);

}  // namespace mpp
