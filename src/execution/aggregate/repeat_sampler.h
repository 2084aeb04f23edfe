#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>

#include "common/vector.h"

namespace mpp {

// Estimates, in bounded memory, the fraction of rows that repeat an earlier row's key. It counts
// the distinct keys in a sample, to which a key belongs if some bits of its hash are 0.
class RepeatSampler {
 public:
  // Precondition: there is a key column.
  void add_rows(std::span<const Vector> keys);
  [[nodiscard]] double get_repeat_fraction() const;

 private:
  // A key is sampled if these bits of its hash are 0.
  uint64_t sample_mask_ = 63;
  absl::flat_hash_set<uint64_t> sampled_hashes_;
  uint64_t row_count_ = 0;
};

}  // namespace mpp
