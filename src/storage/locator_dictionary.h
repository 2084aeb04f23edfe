#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "storage/schema.h"

namespace mpp {

// Maps row locators, which have 63 bits, to codes that fit into PostgreSQL's ctid.
//
// While a row id is below 2^33, the code holds the shard id and the row id, and is the same in all
// dictionaries. A higher row id shares a dictionary entry with its neighbors, and its code is valid
// only in the dictionary that made it.
class LocatorDictionary {
 public:
  static constexpr int kCodeBits = 47;

  // Throws Error if the dictionary is full.
  int64_t encode_locator(int64_t locator);
  // Returns a locator with kInvalidRowId for a code that this dictionary has not made.
  [[nodiscard]] int64_t decode_locator(int64_t code) const;

 private:
  // The locators' bits above those that a code holds itself.
  std::vector<int64_t> prefixes_;
  absl::flat_hash_map<int64_t, int64_t> prefix_indexes_;
};

}  // namespace mpp
