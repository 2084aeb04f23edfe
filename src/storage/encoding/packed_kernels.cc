#include "storage/encoding/packed_kernels.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "common/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/encoding/packed_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "storage/encoding/packed_unpacker-inl.h"

HWY_BEFORE_NAMESPACE();
namespace mpp::HWY_NAMESPACE {
namespace {

using ValueTag = hn::Repartition<uint64_t, CodeTag>;
constexpr ValueTag kValueTag;
constexpr uint32_t kValueLaneCount = kLaneCount / 2;
constexpr size_t kCacheLineBytes = 64;

#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
HWY_INLINE uint64_t extract_word_bits(uint64_t word, uint64_t mask) {
  return _pext_u64(word, mask);
}
HWY_INLINE uint64_t deposit_word_bits(uint64_t bits, uint64_t mask) {
  return _pdep_u64(bits, mask);
}
#else
HWY_INLINE uint64_t extract_word_bits(uint64_t word, uint64_t mask) {
  uint64_t bits = 0;
  for (int count = 0; mask != 0; mask &= mask - 1, ++count) {
    bits |= uint64_t{(word & mask & -mask) != 0} << count;
  }
  return bits;
}
HWY_INLINE uint64_t deposit_word_bits(uint64_t bits, uint64_t mask) {
  uint64_t word = 0;
  for (; mask != 0; mask &= mask - 1, bits >>= 1) word |= mask & -mask & -(bits & 1);
  return word;
}
#endif

HWY_INLINE uint32_t count_word_bits(uint64_t word) { return __builtin_popcountll(word); }

// Stores the lanes that the low bits of `mask_bits` select, and returns their count.
template <typename Tag>
HWY_INLINE uint32_t store_selected(Tag tag, hn::Vec<Tag> vector, uint64_t mask_bits,
                                   hn::TFromD<Tag>* output) {
  mask_bits &= (uint64_t{1} << hn::MaxLanes(tag)) - 1;
  hn::StoreU(hn::CompressBits(vector, reinterpret_cast<const uint8_t*>(&mask_bits)), tag, output);
  return count_word_bits(mask_bits);
}

// Calls visit(code) for each selected row. A cache line costs over twice as much in irregular loads
// as in a sequential read, so if they touch many lines, they request those of the next row group.
template <typename Visitor>
HWY_INLINE void gather_codes(PackedArray array, const RowSelection& selection, Visitor visit) {
  const std::span<const uint16_t> rows = selection.get_row_indexes();
  const size_t word_byte_count = size_t{8} * array.bit_width;
  const size_t byte_count =
      (selection.get_end_word() - selection.get_begin_word()) * word_byte_count;
  const uint8_t* next_group = array.next_group_offset != 0
                                  ? array.data + array.next_group_offset
                                  : array.data + kRowGroupWordCount * word_byte_count;
  const uint8_t* ahead = next_group + selection.get_begin_word() * word_byte_count;
  const auto visit_rows = [&]<size_t kPrefetchCount>() HWY_ATTR {
    const size_t stride = byte_count / std::max<size_t>(1, rows.size() * kPrefetchCount) + 1;
    visit_prefetch_locality<2>(prefers_non_temporal_prefetch(), [&](auto locality) HWY_ATTR {
#pragma GCC novector
#pragma GCC unroll 4
      for (const uint32_t row : rows) {
        for (size_t index = 0; index != kPrefetchCount; ++index, ahead += stride) {
          __builtin_prefetch(ahead, 0, locality());
        }
        visit(array.get_code(row));
      }
    });
  };
  if (array.next_group_offset == kNoNextGroup) return visit_rows.template operator()<0>();
  if (byte_count <= rows.size() * kCacheLineBytes) return visit_rows.template operator()<1>();
  if (byte_count <= rows.size() * kMinBytesPerSparseRow) {
    return visit_rows.template operator()<kMinBytesPerSparseRow / kCacheLineBytes>();
  }
  visit_rows.template operator()<0>();
}

// Unpacks all rows of the words of `selection`, and stores the selected ones.
template <typename Tag>
HWY_INLINE void compress_codes(Tag tag, PackedArray array, const RowSelection& selection,
                               hn::TFromD<Tag>* codes) {
  const WordUnpacker<Tag> unpacker(array);
  const uint32_t end_word = selection.get_end_word();
  for (uint32_t word = selection.get_begin_word(); word < end_word; ++word) {
    const uint64_t mask = selection.get_words()[word];
    if (mask == 0) continue;
    unpacker.visit_codes(word, [&](hn::Vec<Tag> vector, uint32_t row) HWY_ATTR {
      codes += store_selected(tag, vector, mask >> row, codes);
    });
  }
}

// Calls visit(codes) for each vector. Precondition: selection.has_only_full_words().
template <typename Visitor>
HWY_INLINE void visit_all_codes(PackedArray array, const RowSelection& selection,
                                const Visitor& visit) {
  const WordUnpacker unpacker(array);
  const uint32_t end_word = selection.get_end_word();
  for (uint32_t word = selection.get_begin_word(); word < end_word; ++word) {
    unpacker.visit_codes(word, [&](CodeVector vector, uint32_t) HWY_ATTR { visit(vector); });
  }
}

void unpack_codes(PackedArray array, const RowSelection& selection, uint32_t* codes) {
  // A selected row costs about as much as a vector of all rows.
  if (selection.is_sparse(64 / kLaneCount)) {
    return gather_codes(array, selection, [&](uint64_t code) { *codes++ = code; });
  }
  if (selection.has_only_full_words()) {
    return visit_all_codes(array, selection, [&](CodeVector vector) HWY_ATTR {
      hn::StoreU(vector, kCodeTag, codes);
      codes += kLaneCount;
    });
  }
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX3_DL
  if (array.bit_width <= 16) {
    HWY_ALIGN uint16_t short_codes[kRowGroupRowCount + 64];
    compress_codes(ShortCodeTag(), array, selection, short_codes);
    const uint32_t row_count = selection.get_row_count();
    for (uint32_t index = 0; index < row_count; index += kLaneCount) {
      const auto vector = hn::Load(hn::Rebind<uint16_t, CodeTag>(), short_codes + index);
      hn::StoreU(hn::PromoteTo(kCodeTag, vector), kCodeTag, codes + index);
    }
    return;
  }
#endif
  compress_codes(kCodeTag, array, selection, codes);
}

HWY_INLINE hn::Vec<ValueTag> scale_codes(hn::Vec<ValueTag> codes, const CodeMapping& mapping) {
  if (mapping.multiplier != 1) codes = hn::Mul(codes, hn::Set(kValueTag, mapping.multiplier));
  return hn::Add(codes, hn::Set(kValueTag, mapping.base));
}

HWY_INLINE hn::Vec<ValueTag> map_codes(hn::Vec<ValueTag> codes, const CodeMapping& mapping) {
  return scale_codes(hn::Min(codes, hn::Set(kValueTag, mapping.max_code)), mapping);
}

HWY_INLINE hn::Vec<ValueTag> load_widened(const uint32_t* codes) {
  return hn::PromoteTo(kValueTag, hn::LoadU(hn::Rebind<uint32_t, ValueTag>(), codes));
}

// As LaneUnpacker, with 64-bit lanes.
void unpack_wide_values(PackedArray array, CodeMapping mapping, const RowSelection& selection,
                        int64_t* values) {
  const auto lane_bits = hn::Mul(hn::Iota(kValueTag, 0), hn::Set(kValueTag, array.bit_width));
  const auto shift_mask = hn::Set(kValueTag, 63);
  const auto code_mask = hn::Set(kValueTag, ~uint64_t{0} >> (64 - array.bit_width));
  auto* output = reinterpret_cast<uint64_t*>(values);
  for (uint32_t word = selection.get_begin_word(); word < selection.get_end_word(); ++word) {
    const uint64_t mask = selection.get_words()[word];
    if (mask == 0) continue;
#pragma GCC unroll 8
    for (uint32_t row = 0; row < 64; row += kValueLaneCount) {
      const uint32_t first_bit = row * array.bit_width;
      const uint8_t* data = array.data + size_t{word} * 8 * array.bit_width + first_bit / 8;
      __builtin_prefetch(data + kPrefetchDistanceBytes);
      const auto words = hn::BitCast(kValueTag, hn::LoadU(ByteTag(), data));
      const auto bits = hn::Add(lane_bits, hn::Set(kValueTag, first_bit % 8));
      const auto get_words = [&](auto bit_offsets) HWY_ATTR {
        const auto indexes =
            hn::And(hn::ShiftRight<6>(bit_offsets), hn::Set(kValueTag, kValueLaneCount - 1));
        return hn::TableLookupLanes(words, hn::IndicesFromVec(kValueTag, indexes));
      };
      const auto low = hn::Shr(get_words(bits), hn::And(bits, shift_mask));
      const auto high = hn::Shl(get_words(hn::Add(bits, shift_mask)),
                                hn::And(hn::Sub(hn::Zero(kValueTag), bits), shift_mask));
      const auto codes = hn::And(hn::Or(low, high), code_mask);
      output += store_selected(kValueTag, map_codes(codes, mapping), mask >> row, output);
    }
  }
}

void unpack_values(PackedArray array, CodeMapping mapping, const RowSelection& selection,
                   int64_t* values) {
  if (array.bit_width > kMaxNarrowBitWidth) {
    if (!selection.is_sparse(5)) return unpack_wide_values(array, mapping, selection, values);
    return gather_codes(array, selection,
                        [&](uint64_t code) { *values++ = mapping.get_value(code); });
  }
  auto* output = reinterpret_cast<uint64_t*>(values);
  const auto max_code = hn::Set(kCodeTag, std::min<uint64_t>(mapping.max_code, UINT32_MAX));
  const auto store_values = [&](CodeVector codes, uint32_t count = kLaneCount) HWY_ATTR {
    codes = hn::Min(codes, max_code);
    hn::StoreU(scale_codes(hn::PromoteLowerTo(kValueTag, codes), mapping), kValueTag, output);
    hn::StoreU(scale_codes(hn::PromoteUpperTo(kValueTag, codes), mapping), kValueTag,
               output + kValueLaneCount);
    output += count;
  };
  // In one pass, the stores overlap with the wait for memory.
  if (selection.has_only_full_words()) return visit_all_codes(array, selection, store_values);
  if (!selection.is_sparse(44)) {
    const WordUnpacker unpacker(array);
    const uint32_t end_word = selection.get_end_word();
    for (uint32_t word = selection.get_begin_word(); word < end_word; ++word) {
      const uint64_t mask = selection.get_words()[word];
      if (mask == 0) continue;
      unpacker.visit_codes(word, [&](CodeVector codes, uint32_t row) HWY_ATTR {
        const uint64_t bits = mask >> row & ((1 << kLaneCount) - 1);
        store_values(hn::CompressBits(codes, reinterpret_cast<const uint8_t*>(&bits)),
                     count_word_bits(bits));
      });
    }
    return;
  }
  HWY_ALIGN uint32_t codes[kRowGroupRowCount + kOutputPaddingCount];
  HWY_NAMESPACE::unpack_codes(array, selection, codes);
  const uint32_t row_count = selection.get_row_count();
  for (uint32_t index = 0; index < row_count; index += kLaneCount) {
    store_values(hn::Load(kCodeTag, codes + index));
  }
}

uint32_t unpack_block(const LinearBlock& block, CodeMapping mapping, uint64_t mask,
                      int64_t* values) {
  const uint32_t row_count = count_word_bits(mask);
  auto* output = reinterpret_cast<uint64_t*>(values);
  if (block.slope == 0 && block.residuals.bit_width == 0) {
    const auto constant = hn::Set(kValueTag, mapping.get_value(block.intercept));
    for (uint32_t index = 0; index < row_count; index += kValueLaneCount) {
      hn::StoreU(constant, kValueTag, output + index);
    }
  } else if (row_count <= 4 || block.residuals.bit_width > kMaxNarrowBitWidth) {
    for (; mask != 0; mask &= mask - 1) {
      const uint32_t row = __builtin_ctzll(mask);
      *values++ = mapping.get_value(block.get_line_value(row) + block.residuals.get_code(row));
    }
  } else {
    HWY_ALIGN uint32_t residuals[64];
    WordUnpacker(block.residuals).visit_codes(0, [&](CodeVector vector, uint32_t row) HWY_ATTR {
      hn::Store(vector, kCodeTag, residuals + row);
    });
    const hn::RebindToSigned<ValueTag> signed_tag;
    const auto intercept = hn::Set(kValueTag, block.intercept);
    auto line = hn::Mul(hn::Iota(kValueTag, 0), hn::Set(kValueTag, block.slope));
    for (uint32_t row = 0; row < 64; row += kValueLaneCount) {
      const auto rise = hn::BitCast(kValueTag, hn::ShiftRight<6>(hn::BitCast(signed_tag, line)));
      const auto codes = hn::Add(hn::Add(intercept, rise), load_widened(residuals + row));
      output += store_selected(kValueTag, map_codes(codes, mapping), mask >> row, output);
      line = hn::Add(line, hn::Set(kValueTag, block.slope * kValueLaneCount));
    }
  }
  return row_count;
}

void expand_blocks(std::span<const LinearBlock> blocks, uint32_t* codes) {
  const auto lane_indexes = hn::Iota(kCodeTag, 0);
  for (const LinearBlock block : blocks) {
    // The slope's fraction is accumulated separately, so that the result is exact modulo 2^32.
    const auto whole_slope = static_cast<uint32_t>(block.slope >> 6);
    const auto fractional_slope = static_cast<uint32_t>(block.slope % 64);
    auto line = hn::MulAdd(lane_indexes, hn::Set(kCodeTag, whole_slope),
                           hn::Set(kCodeTag, static_cast<uint32_t>(block.intercept)));
    auto fractions = hn::Mul(lane_indexes, hn::Set(kCodeTag, fractional_slope));
    WordUnpacker(block.residuals).visit_codes(0, [&](CodeVector residuals, uint32_t row) HWY_ATTR {
      hn::StoreU(hn::Add(hn::Add(line, hn::ShiftRight<6>(fractions)), residuals), kCodeTag,
                 codes + row);
      line = hn::Add(line, hn::Set(kCodeTag, whole_slope * kLaneCount));
      fractions = hn::Add(fractions, hn::Set(kCodeTag, fractional_slope * kLaneCount));
    });
    codes += 64;
  }
}

uint32_t count_set_bits(const uint64_t* words, uint32_t word_count) {
  uint64_t bit_count = 0;
  for (uint32_t word = 0; word < word_count; ++word) bit_count += count_word_bits(words[word]);
  return bit_count;
}

uint32_t count_prefix_words(const uint64_t* words, uint32_t word_count, uint32_t bit_count) {
  uint32_t word = 0;
  for (uint32_t sum = 0; word < word_count && sum < bit_count; ++word) {
    sum += count_word_bits(words[word]);
  }
  return word;
}

[[maybe_unused]] alignas(16) constexpr auto kSetBitsOfByte = [] {
  std::array<std::array<uint16_t, 8>, 256> table{};
  for (uint32_t byte = 0; byte < table.size(); ++byte) {
    for (uint32_t bits = byte, count = 0; bits != 0; bits &= bits - 1) {
      table[byte][count++] = std::countr_zero(bits);
    }
  }
  return table;
}();

void list_set_bits(const uint64_t* words, uint32_t begin_word, uint32_t end_word,
                   [[maybe_unused]] uint32_t bit_count, uint16_t* bit_indexes) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX3_DL
  const hn::FixedTag<uint16_t, 32> index_tag;
  const auto offsets = hn::Iota(ByteTag(), 0);
  auto first_index = hn::Set(index_tag, begin_word * 64);
  for (uint32_t word = begin_word; word < end_word; ++word) {
    const auto mask = hn::LoadMaskBits(ByteTag(), reinterpret_cast<const uint8_t*>(words + word));
    const auto selected = hn::Compress(offsets, mask);
    const uint32_t count = count_word_bits(words[word]);
    hn::StoreU(hn::Add(hn::PromoteLowerTo(index_tag, selected), first_index), index_tag,
               bit_indexes);
    if (count > 32) {
      hn::StoreU(hn::Add(hn::PromoteUpperTo(index_tag, selected), first_index), index_tag,
                 bit_indexes + 32);
    }
    bit_indexes += count;
    first_index = hn::Add(first_index, hn::Set(index_tag, 64));
  }
#else
  // Both loops write more indexes than they keep, since a branch per word would be mispredicted.
  if (bit_count < 2 * (end_word - begin_word)) {
    for (uint32_t word = begin_word; word < end_word; ++word) {
      uint64_t bits = words[word];
      uint16_t* output = std::exchange(bit_indexes, bit_indexes + count_word_bits(bits));
      do {
        for (int step = 0; step < 4; ++step, bits &= bits - 1) {
          *output++ = word * 64 + std::countr_zero(bits);
        }
      } while (bits != 0);
    }
    return;
  }
  const hn::FixedTag<uint16_t, 8> index_tag;
  auto first_index = hn::Set(index_tag, begin_word * 64);
  const auto* bytes = reinterpret_cast<const uint8_t*>(words);
#pragma GCC unroll 8
  for (uint32_t index = begin_word * 8; index < end_word * 8; ++index) {
    const uint8_t byte = bytes[index];
    hn::StoreU(hn::Add(hn::LoadU(index_tag, kSetBitsOfByte[byte].data()), first_index), index_tag,
               bit_indexes);
    bit_indexes += count_word_bits(byte);
    first_index = hn::Add(first_index, hn::Set(index_tag, 8));
  }
#endif
}

uint32_t extract_bits(const uint64_t* words, const uint64_t* masks, uint32_t word_count,
                      uint64_t* output, uint32_t bit_offset) {
  uint64_t pending_bits = 0;
  for (uint32_t word = 0; word < word_count; ++word) {
    const uint64_t bits = extract_word_bits(words[word], masks[word]);
    const uint32_t bit_count = count_word_bits(masks[word]);
    const uint32_t shift = bit_offset % 64;
    pending_bits |= bits << shift;
    output[bit_offset / 64] = pending_bits;
    pending_bits = shift + bit_count >= 64 ? bits >> 1 >> (63 - shift) : pending_bits;
    bit_offset += bit_count;
  }
  output[bit_offset / 64] = pending_bits;
  return bit_offset;
}

void deposit_bits(const uint64_t* bits, uint32_t bit_offset, const uint64_t* masks,
                  uint32_t word_count, uint64_t* output) {
  for (uint32_t word = 0; word < word_count; ++word) {
    const uint64_t mask = masks[word];
    const uint64_t* source = bits + bit_offset / 64;
    const uint32_t shift = bit_offset % 64;
    output[word] = deposit_word_bits(source[0] >> shift | source[1] << 1 << (63 - shift), mask);
    bit_offset += count_word_bits(mask);
  }
}

void pack_flags(const uint8_t* flags, uint32_t flag_count, uint64_t* bits) {
  const ByteTag tag;
  for (uint32_t word = 0; word < get_word_count(flag_count); ++word) {
    bits[word] = 0;
    for (uint32_t shift = 0; shift < 64; shift += hn::MaxLanes(tag)) {
      const auto is_set = hn::Ne(hn::LoadU(tag, flags + word * 64 + shift), hn::Zero(tag));
      bits[word] |= hn::BitsFromMask(tag, is_set) << shift;
    }
  }
}

void unpack_inverted_flags(const uint64_t* bits, uint32_t flag_count, uint8_t* flags) {
  const ByteTag tag;
  for (uint32_t index = 0; index < flag_count; index += hn::MaxLanes(tag)) {
    const auto is_set = hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(bits) + index / 8);
    hn::StoreU(hn::IfThenZeroElse(is_set, hn::Set(tag, 1)), tag, flags + index);
  }
}

void spread_words(uint64_t* values, uint32_t value_count, std::span<const uint8_t> nulls,
                  uint64_t null_value) {
  const hn::Rebind<uint8_t, ValueTag> flag_tag;
  const auto null_values = hn::Set(kValueTag, null_value);
  // Going backwards, no store overwrites a value that is still to be loaded.
  for (size_t step = (nulls.size() + kValueLaneCount - 1) / kValueLaneCount; step-- > 0;) {
    const size_t row = step * kValueLaneCount;
    const auto flags = hn::PromoteTo(kValueTag, hn::LoadU(flag_tag, nulls.data() + row));
    const auto is_valid =
        hn::And(hn::Eq(flags, hn::Zero(kValueTag)), hn::FirstN(kValueTag, nulls.size() - row));
    value_count -= hn::CountTrue(kValueTag, is_valid);
    const auto expanded = hn::Expand(hn::LoadU(kValueTag, values + value_count), is_valid);
    hn::StoreU(hn::IfThenElse(is_valid, expanded, null_values), kValueTag, values + row);
  }
}

}  // namespace
}  // namespace mpp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace mpp {

uint32_t get_bit_width(uint64_t max_code) {
  const uint32_t bit_width = std::bit_width(max_code);
  return bit_width > 56 ? 64 : bit_width;
}

void unpack_codes(PackedArray array, const RowSelection& selection, uint32_t* codes) {
  MPP_DISPATCH(unpack_codes, array, selection, codes);
}

void unpack_values(PackedArray array, CodeMapping mapping, const RowSelection& selection,
                   int64_t* values) {
  MPP_DISPATCH(unpack_values, array, mapping, selection, values);
}

uint32_t unpack_block(const LinearBlock& block, CodeMapping mapping, uint64_t mask,
                      int64_t* values) {
  MPP_DISPATCH(unpack_block, block, mapping, mask, values);
}

void expand_blocks(std::span<const LinearBlock> blocks, uint32_t* codes) {
  MPP_DISPATCH(expand_blocks, blocks, codes);
}

uint32_t count_set_bits(const uint64_t* words, uint32_t word_count) {
  MPP_DISPATCH(count_set_bits, words, word_count);
}

uint32_t count_prefix_words(const uint64_t* words, uint32_t word_count, uint32_t bit_count) {
  MPP_DISPATCH(count_prefix_words, words, word_count, bit_count);
}

void list_set_bits(const uint64_t* words, uint32_t begin_word, uint32_t end_word,
                   uint32_t bit_count, uint16_t* bit_indexes) {
  MPP_DISPATCH(list_set_bits, words, begin_word, end_word, bit_count, bit_indexes);
}

uint32_t extract_bits(const uint64_t* words, const uint64_t* masks, uint32_t word_count,
                      uint64_t* output, uint32_t bit_offset) {
  MPP_DISPATCH(extract_bits, words, masks, word_count, output, bit_offset);
}

void deposit_bits(const uint64_t* bits, uint32_t bit_offset, const uint64_t* masks,
                  uint32_t word_count, uint64_t* output) {
  MPP_DISPATCH(deposit_bits, bits, bit_offset, masks, word_count, output);
}

void spread_words(uint64_t* values, uint32_t value_count, std::span<const uint8_t> nulls,
                  uint64_t null_value) {
  MPP_DISPATCH(spread_words, values, value_count, nulls, null_value);
}

void pack_flags(const uint8_t* flags, uint32_t flag_count, uint64_t* bits) {
  MPP_DISPATCH(pack_flags, flags, flag_count, bits);
}

void unpack_inverted_flags(const uint64_t* bits, uint32_t flag_count, uint8_t* flags) {
  MPP_DISPATCH(unpack_inverted_flags, bits, flag_count, flags);
}

}  // namespace mpp
#endif
