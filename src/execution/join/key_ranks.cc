#include "execution/join/key_ranks.h"

#include <bit>

#include "common/prefetch.h"
#include "common/simd.h"

namespace mpp {

MPP_VECTORIZED uint32_t KeyRanks::assign_ranks() {
  uint32_t member_count = 0;
  for (Block& block : blocks_) {
    block.first_rank = member_count;
    member_count += std::popcount(block.members);
  }
  return member_count;
}

MPP_VECTORIZED void KeyRanks::replace_by_ranks(std::span<uint32_t> offsets,
                                               uint32_t other_rank) const {
  const Block* blocks = blocks_.data();
  const auto locate = [=](size_t index) { return blocks + offsets[index] / kBlockSize; };
  visit_with_prefetch(0, offsets.size(), get_byte_count(), locate, [=](size_t index) {
    uint32_t& offset = offsets[index];
    const Block block = *locate(index);
    // The offset's own bit becomes the highest.
    const uint32_t bits = block.members << (~offset % kBlockSize);
    const auto member_mask = static_cast<uint32_t>(static_cast<int32_t>(bits) >> 31);
    offset =
        ((block.first_rank + std::popcount(bits) - 1) & member_mask) | (other_rank & ~member_mask);
  });
}

}  // namespace mpp
