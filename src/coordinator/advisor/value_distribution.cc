#include "coordinator/advisor/value_distribution.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mpp {

ValueDistribution::ValueDistribution(double value_count,
                                     std::span<const double> common_frequencies) {
  Bucket others{value_count, 1};
  for (const double frequency : common_frequencies) {
    add_values({1, frequency});
    others = {others.value_count - 1, others.total_frequency - frequency};
  }
  add_values({std::max(others.value_count, 1.0), others.total_frequency});
}

void ValueDistribution::add_values(Bucket values) {
  const double frequency = values.total_frequency / values.value_count;
  if (frequency <= 0) return;
  Bucket& bucket = buckets_[std::llround(std::log2(frequency))];
  bucket.value_count += values.value_count;
  bucket.total_frequency += values.total_frequency;
}

void ValueDistribution::multiply_by(const ValueDistribution& other) {
  for (const auto& [left_key, left] : std::exchange(buckets_, {})) {
    for (const auto& [right_key, right] : other.buckets_)
      add_values(
          {left.value_count * right.value_count, left.total_frequency * right.total_frequency});
  }
}

double ValueDistribution::estimate_group_count(double row_count) const {
  double group_count = 0;
  for (const auto& [key, bucket] : buckets_) {
    group_count -=
        bucket.value_count * std::expm1(-row_count * bucket.total_frequency / bucket.value_count);
  }
  return group_count;
}

}  // namespace mpp
