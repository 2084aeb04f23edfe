#pragma once

// AggregateFunction::kMoments and kKeySample. Their results are encoded states, which they also
// accept as arguments.

#include "execution/aggregate/accumulator.h"

namespace mpp {

std::unique_ptr<Accumulator> make_moments(const AggregateDefinition& call);
std::unique_ptr<Accumulator> make_key_sample(const AggregateDefinition& call);

// Returns the kMoments state of each row of `flat`.
Vector encode_single_moments(const Vector& flat);

}  // namespace mpp
