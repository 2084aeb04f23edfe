#pragma once

#include <cstdint>
#include <span>

#include "common/memory_pool.h"

namespace mpp {

// A set of offsets that numbers its members in ascending order. It takes 2 bits per possible
// offset, so it fits in a CPU cache that an array of rows or a hash table would exceed.
class KeyRanks {
 public:
  // Holds offsets below `limit`.
  explicit KeyRanks(uint32_t limit) : blocks_(limit / kBlockSize + 1) {}

  void add_offset(uint32_t offset) {
    blocks_[offset / kBlockSize].members |= 1U << offset % kBlockSize;
  }
  // Call it after the last add_offset(). Returns the number of members.
  uint32_t assign_ranks();

  // Replaces each member by its rank, the number of smaller members, and other offsets, which are
  // at most `limit`, by `other_rank`.
  void replace_by_ranks(std::span<uint32_t> offsets, uint32_t other_rank) const;
  [[nodiscard]] size_t get_byte_count() const { return blocks_.size() * sizeof(Block); }

 private:
  static constexpr uint32_t kBlockSize = 32;

  struct Block {
    uint32_t members = 0;
    uint32_t first_rank = 0;
  };

  PooledVector<Block> blocks_;
};

}  // namespace mpp
