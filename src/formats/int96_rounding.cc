#include "formats/int96_rounding.h"

#include <cmath>

namespace mpp {

bool round_int96_timestamps(arrow::ArrayData& microseconds, const arrow::ArrayData& nanoseconds) {
  if (microseconds.length != nanoseconds.length ||
      microseconds.child_data.size() != nanoseconds.child_data.size()) {
    return false;
  }
  for (size_t index = 0; index < microseconds.child_data.size(); ++index) {
    if (!round_int96_timestamps(*microseconds.child_data[index], *nanoseconds.child_data[index]))
      return false;
  }
  if (microseconds.type->id() != arrow::Type::TIMESTAMP ||
      microseconds.type->Equals(*nanoseconds.type)) {
    return true;
  }
  constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
  auto* const values = microseconds.GetMutableValues<uint64_t>(1);
  for (int64_t row = 0; row < microseconds.length; ++row) {
    // An overflow cancels out in this difference.
    const uint64_t remainder = nanoseconds.GetValues<uint64_t>(1)[row] - values[row] * 1000;
    if (remainder == 0 || remainder >= 1000) continue;
    int64_t fraction = static_cast<int64_t>(values[row]) % kMicrosecondsPerSecond;
    if (fraction < 0) fraction += kMicrosecondsPerSecond;
    const double seconds = static_cast<double>(fraction * 1000 + remainder) / 1e9;
    values[row] += std::llrint(seconds * kMicrosecondsPerSecond) - fraction;
  }
  return true;
}

}  // namespace mpp
