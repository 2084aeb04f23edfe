#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "common/memory_pool.h"
#include "common/vector.h"

namespace mpp {

// Memoizes a function from values to 32-bit results by dictionary code, while batches keep their
// dictionary. An entry of a large dictionary is computed only when a row refers to it.
class CodeCache {
 public:
  // Writes one result per row of a flat vector. No result may be kUnknown.
  using Compute = absl::FunctionRef<void(const Vector& values, uint32_t* results)>;

  static constexpr uint32_t kUnknown = UINT32_MAX - 1;

  enum class Mode : uint8_t {
    kMayComputeAll,
    // Entries are computed in the order of their first rows, and no others are.
    kComputeReferenced,
  };

  explicit CodeCache(Mode mode = Mode::kMayComputeAll) : mode_(mode) {}

  // Returns the result of each row of `column`, which may have any layout. The array may be the
  // column's codes.
  std::shared_ptr<uint32_t[]> map_rows(const Vector& column, Compute compute);

 private:
  void compute_missing_results(const Vector& column, Compute compute, uint32_t* results);

  Mode mode_;
  std::shared_ptr<const Vector> dictionary_;
  uint64_t use_count_ = 0;
  // By code; empty while the dictionary is too large for the rows that have referred to it.
  PooledVector<uint32_t> results_;
  uint32_t known_count_ = 0;
  bool are_results_codes_ = false;
};

}  // namespace mpp
