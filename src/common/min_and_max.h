#pragma once

#include "common/vector.h"

namespace mpp {

// Precondition: `count` > 0.
IntegerRange find_min_and_max(const int64_t* values, size_t count) noexcept;

}  // namespace mpp
