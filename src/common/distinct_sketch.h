#pragma once

// Counts distinct 64-bit hashes: exactly up to kMaxExactCount, and then by HyperLogLog with a
// relative standard error of 0.81%. The state does not depend on the order of additions and merges.

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace mpp {

class DistinctSketch {
 public:
  using Input = uint64_t;
  static constexpr size_t kMaxExactCount = 1024;

  void add_value(uint64_t hash) {
    if (registers_.empty()) return add_exact_hash(hash);
    uint8_t& rank = registers_[hash >> kRankBitCount];
    rank = std::max<uint8_t>(rank, std::countr_zero(hash | uint64_t{1} << kRankBitCount) + 1);
  }
  // `state` is a result of encode_state(). Throws Error if it is invalid.
  void merge_state(std::string_view state);
  [[nodiscard]] std::string encode_state() const;
  // Returns the state of one value. Short states may be concatenated, up to 8 kB.
  static uint64_t make_single_state(uint64_t hash) { return hash; }

  [[nodiscard]] int64_t estimate_count() const;
  [[nodiscard]] size_t get_heap_bytes() const {
    return registers_.size() + hashes_.capacity() * (sizeof(uint64_t) + 1);
  }

 private:
  static constexpr int kRankBitCount = 50;
  static constexpr size_t kRegisterCount = size_t{1} << (64 - kRankBitCount);

  void add_exact_hash(uint64_t hash);
  void convert_to_registers();

  // At least one of these is empty.
  absl::flat_hash_set<uint64_t> hashes_;
  std::vector<uint8_t> registers_;
};

}  // namespace mpp
