#pragma once

#include <algorithm>
#include <vector>

namespace mpp {

// Returns 0 for no values. Of two middle values it returns the lower, so that the slower of two
// nodes is compared with the faster.
inline double find_lower_median(std::vector<double> values) {
  if (values.empty()) return 0;
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace mpp
