#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

namespace mpp {

// As `left` == `right`, but strings of 4 to 16 bytes take two overlapping loads and no call.
inline bool are_values_equal(std::string_view left, std::string_view right) {
  if (left.size() != right.size()) return false;
  const auto are_ends_equal = [&]<typename Word>() {
    const auto load = [](const char* bytes) {
      Word word = 0;
      std::memcpy(&word, bytes, sizeof word);
      return word;
    };
    const size_t offset = left.size() - sizeof(Word);
    return ((load(left.data()) ^ load(right.data())) |
            (load(left.data() + offset) ^ load(right.data() + offset))) == 0;
  };
  if (left.size() < 4 || left.size() > 16) return left == right;
  return left.size() < 8 ? are_ends_equal.operator()<uint32_t>()
                         : are_ends_equal.operator()<uint64_t>();
}

template <typename T>
bool are_values_equal(T left, T right) {
  return left == right;
}

}  // namespace mpp
