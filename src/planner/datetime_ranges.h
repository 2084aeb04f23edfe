#pragma once

#include <vector>

#include "execution/expression.h"

namespace mpp {

// If `filter` compares a date or timestamp with a constant of another such type, or casts it to a
// date first, returns equivalent conjuncts that compare the value itself, and so can prune row
// groups. Returns none otherwise.
std::vector<Expression> convert_datetime_comparison(const Expression& filter);

}  // namespace mpp
