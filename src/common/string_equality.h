#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

namespace mpp {

// As `left` == `right`, but strings of up to 16 bytes take overlapping loads and no call.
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
  if (left.size() > 16) return left == right;
  if (left.size() < 4) {
    return left.empty() || (left.front() == right.front() && left.back() == right.back() &&
                            left[left.size() / 2] == right[left.size() / 2]);
  }
  return left.size() < 8 ? are_ends_equal.operator()<uint32_t>()
                         : are_ends_equal.operator()<uint64_t>();
}

template <typename T>
bool are_values_equal(T left, T right) {
  return left == right;
}

inline bool has_prefix(std::string_view text, std::string_view prefix) {
  return text.size() >= prefix.size() && are_values_equal({text.data(), prefix.size()}, prefix);
}

// For hash containers.
struct ValueEquality {
  template <typename T>
  bool operator()(T left, T right) const {
    return are_values_equal(left, right);
  }
};

}  // namespace mpp
