#include "storage/encoding/column_format.h"

#include <xxhash.h>

#include <bit>

#include "common/hash.h"

namespace mpp {

uint32_t compute_checksum(std::string_view bytes) {
  return static_cast<uint32_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

KeyIndexLayout::KeyIndexLayout(uint32_t row_count)
    : position_bit_count_(std::bit_width(row_count - 1)) {}

std::vector<int64_t> KeyIndexLayout::get_first_entries(const Vector& keys) const {
  // An absent key matches an entry with a probability of at most 1/256.
  const uint64_t hash_mask = (uint64_t{1} << (position_bit_count_ + 8)) - 1;
  std::vector<int64_t> entries(keys.row_count);
  hash_keys({&keys, 1}, {reinterpret_cast<uint64_t*>(entries.data()), entries.size()});
  for (int64_t& entry : entries) {
    entry = static_cast<int64_t>((entry & hash_mask) << position_bit_count_);
  }
  return entries;
}

}  // namespace mpp
