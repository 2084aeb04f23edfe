#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <string_view>

namespace jarrow {

// A SplitMix64 sequence that depends only on the seed and the row index.
class Random {
 public:
  Random(uint64_t seed, uint64_t row_index) : state_(seed * 0xD1342543DE82EF95 + row_index) {
    state_ = draw_bits();
  }
  int64_t draw_int(int64_t low, int64_t high) { return low + draw_bits() % (high - low + 1); }
  double draw_double() { return (draw_bits() >> 11) * 0x1p-53; }
  // Returns a key in [1, key_count]; hot keys are scattered over the range.
  int64_t draw_zipf(int64_t key_count) {
    const double head_size = 1 + key_count / 10000.0;
    const auto rank =
        static_cast<int64_t>(head_size * (std::pow(1 + key_count / head_size, draw_double()) - 1));
    return std::min(rank, key_count - 1) * 2654435761 % key_count + 1;
  }
  std::string_view draw_choice(std::initializer_list<std::string_view> choices) {
    return choices.begin()[draw_bits() % choices.size()];
  }

 private:
  uint64_t draw_bits() {
    uint64_t bits = (state_ += 0x9E3779B97F4A7C15);
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 31);
  }
  uint64_t state_;
};

}  // namespace jarrow
