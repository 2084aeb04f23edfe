#pragma once

#include <map>
#include <memory>

#include "execution/operator.h"

namespace mpp {

// The distinct values of a column that have the lowest hashes: a k-minimum-values sketch. Adding
// the values of several samples to another gives the sample of the union of their inputs.
class DistinctSample {
 public:
  // The estimate then has a standard error of 3%.
  static constexpr uint32_t kMaxValueCount = 1024;

  // Ignores NULL.
  void add_values(const Vector& values);
  // Returns kMaxValueCount rows, padded with NULL.
  [[nodiscard]] Vector list_values(TypeId type_id) const;
  [[nodiscard]] double estimate_distinct_count() const;

 private:
  std::map<uint64_t, Value> values_by_hash_;
  // No value with a higher hash can enter the sample.
  uint64_t max_hash_ = UINT64_MAX;
};

// Returns a reader that consumes `input`, and then emits the DistinctSample of each column.
std::unique_ptr<SourceReader> make_distinct_sample_reader(std::unique_ptr<SourceReader> input);

}  // namespace mpp
