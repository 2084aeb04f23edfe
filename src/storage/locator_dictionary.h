#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "storage/schema.h"

namespace mpp {

// Maps row locators, which have 63 bits, to codes that fit into PostgreSQL's ctid. The bits of a
// code above kOffsetBits are the block number.
//
// Clients expect block numbers below the table's size, so the codes are dense without depending on
// the shard map. The shard ids from each power of two up to the next form a group, which has a
// range of the offsets in every block, and interleaves the row ids of its shards. If n shards have
// consecutive ids from 0, a block therefore has over 2,000 / n row ids of each.
//
// Such a code is the same in all dictionaries. A row id that would exceed kMaxBlockCount shares a
// dictionary entry with its neighbors, and its code is valid only in the dictionary that made it.
class LocatorDictionary {
 public:
  static constexpr int kCodeBits = 47;
  static constexpr int kOffsetBits = 15;
  // The range of pg_class.relpages.
  static constexpr int64_t kMaxBlockCount = INT32_MAX;

  // Returns a limit above the block numbers of `locator` and of the lower row ids of its shard.
  static int64_t count_blocks(int64_t locator);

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
