#pragma once

#include <optional>
#include <vector>

#include "execution/expression.h"

namespace mpp {

// If `filter` compares a date or timestamp with a constant of another such type, or casts it to a
// date first, returns equivalent conjuncts that compare the value itself, and so can prune row
// groups. Returns none otherwise.
std::vector<Expression> convert_datetime_comparison(const Expression& filter);

class TimeZone;

// Returns the least value of `type_id` that is not before `local_time`. Near a change of the zone's
// offset, local times and instants have different orders, and the result is nullopt.
std::optional<int64_t> find_lower_bound(int64_t local_time, TypeId type_id, const TimeZone& zone);

}  // namespace mpp
