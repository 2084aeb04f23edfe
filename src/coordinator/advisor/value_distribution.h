#pragma once

#include <cstdint>
#include <map>
#include <span>

namespace mpp {

// The frequencies of the values of a column, or of the combinations of several columns. Values with
// similar frequencies share a bucket.
class ValueDistribution {
 public:
  // The values that `common_frequencies` omits are equally frequent.
  explicit ValueDistribution(double value_count, std::span<const double> common_frequencies = {});

  // Assumes that both are independent.
  void multiply_by(const ValueDistribution& other);
  // Returns the expected number of distinct values among `row_count` rows.
  [[nodiscard]] double estimate_group_count(double row_count) const;

 private:
  struct Bucket {
    double value_count = 0;
    double total_frequency = 0;
  };

  void add_values(Bucket values);

  // By the rounded logarithm of a value's frequency.
  std::map<int64_t, Bucket> buckets_;
};

}  // namespace mpp
