#include "common/min_and_max.h"

#include <algorithm>

#include "common/simd.h"

namespace mpp {
namespace {

MPP_VECTORIZED IntegerRange compute_min_and_max(const int64_t* values, size_t count) noexcept {
  // Reading four parts at once shortens the chain of dependent comparisons. They may overlap.
  const size_t length = (count + 3) / 4;
  const int64_t* second = values + std::min(length, count - length);
  const int64_t* third = values + std::min(2 * length, count - length);
  const int64_t* fourth = values + count - length;
  int64_t min = values[0];
  int64_t max = values[0];
  for (size_t index = 0; index < length; ++index) {
    const int64_t parts[] = {values[index], second[index], third[index], fourth[index]};
    min = std::min(min, std::min(std::min(parts[0], parts[1]), std::min(parts[2], parts[3])));
    max = std::max(max, std::max(std::max(parts[0], parts[1]), std::max(parts[2], parts[3])));
  }
  return {min, max};
}

}  // namespace

IntegerRange find_min_and_max(const int64_t* values, size_t count) noexcept {
  return compute_min_and_max(values, count);
}

}  // namespace mpp
