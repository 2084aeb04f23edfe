#pragma once

// A histogram of floats with 256 buckets for each power of two, each of which keeps its least
// value. The state does not depend on the order of additions and merges.

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace mpp {

class PercentileSketch {
 public:
  using Input = double;
  struct Bucket {
    double least_value = 0;
    int64_t count = 0;
  };

  void add_value(double value, int64_t count = 1);
  // `state` is a result of encode_state(). Throws Error if it is invalid.
  void merge_state(std::string_view state);
  [[nodiscard]] std::string encode_state() const;
  // Returns the state of one value. States may be concatenated.
  static Bucket make_single_state(double value) { return {value, 1}; }

  // Returns the least value in the bucket of percentile_disc(fraction). Throws Error unless
  // `fraction` is between 0 and 1. Precondition: a value has been added.
  [[nodiscard]] double estimate_percentile(double fraction) const;
  [[nodiscard]] size_t get_heap_bytes() const {
    return buckets_.capacity() * (sizeof(Buckets::value_type) + 1);
  }

 private:
  // The keys have the order of the values.
  using Buckets = absl::flat_hash_map<int64_t, Bucket>;

  Buckets buckets_;
};

}  // namespace mpp
