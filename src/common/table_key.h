#pragma once

// The fixed-size keys that a hash table stores for values, so that it compares a short string
// without loading its bytes. They are not part of any format.

#include <xxhash.h>

#include <cstdint>
#include <cstring>
#include <string_view>

#include "common/hash.h"

namespace mpp {

// Whether only equal values have the key of this one.
inline bool has_exact_key(Int128 /*value*/) { return true; }
inline bool has_exact_key(std::string_view text) { return text.size() < 16; }

// The length is in the top byte. The other bytes are overlapping parts of a short string, or the
// hash of a long one.
inline Int128 make_table_key(std::string_view text) {
  const auto load = [&]<typename Word>(Word word, size_t offset) -> uint64_t {
    std::memcpy(&word, text.data() + offset, sizeof word);
    return word;
  };
  const size_t length = text.size();
  if (!has_exact_key(text)) return Int128{16} << 120 | XXH3_64bits(text.data(), length);
  uint64_t low = 0;
  uint64_t high = length << 56;
  if (length >= 8) {
    low = load(uint64_t{}, 0);
    high |= load(uint64_t{}, length - 8) >> 8;
  } else if (length >= 4) {
    low = load(uint32_t{}, 0) | load(uint32_t{}, length - 4) << 32;
  } else if (length > 0) {
    low = load(uint8_t{}, 0) | load(uint8_t{}, length / 2) << 8 | load(uint8_t{}, length - 1) << 16;
  }
  return Int128{high} << 64 | low;
}

inline Int128 make_table_key(Int128 value) { return value; }
inline int64_t make_table_key(int64_t value) { return value; }

inline uint64_t hash_table_key(int64_t key) { return hash_integer(key); }
inline uint64_t hash_table_key(Int128 key) {
  return hash_integer(static_cast<uint64_t>(key) + hash_integer(static_cast<uint64_t>(key >> 64)));
}

}  // namespace mpp
