#include "storage/encoding/packed_kernels.h"

#include <algorithm>
#include <bit>

// The kernels keep vectors in class members, which targets with sizeless vectors do not allow.
// The other excluded targets would only repeat the code of a retained one.
#ifndef HWY_DISABLED_TARGETS
#define HWY_DISABLED_TARGETS \
  (HWY_ALL_SVE | HWY_RVV | HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_SPR | HWY_AVX3_ZEN4 | HWY_AVX10_2)
#endif
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/encoding/packed_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace mpp::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using CodeTag = hn::CappedTag<uint32_t, 16>;
using CodeVector = hn::Vec<CodeTag>;
using ValueTag = hn::Repartition<uint64_t, CodeTag>;
using ByteTag = hn::Repartition<uint8_t, CodeTag>;
constexpr CodeTag kCodeTag;
constexpr ValueTag kValueTag;
constexpr uint32_t kLaneCount = hn::MaxLanes(kCodeTag);
constexpr uint32_t kValueLaneCount = kLaneCount / 2;
// Hardware prefetchers stop at page boundaries; this distance also reaches the next row group.
constexpr size_t kPrefetchDistanceBytes = 8192;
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
  const auto mask = hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(&mask_bits));
  hn::StoreU(hn::Compress(vector, mask), tag, output);
  return count_word_bits(mask_bits);
}

// Extracts one vector of codes: each lane combines the two 32-bit words that hold its code.
class LaneUnpacker {
 public:
  HWY_INLINE LaneUnpacker(uint32_t bit_width, uint32_t first_bit) {
    const auto bit_offsets = hn::MulAdd(hn::Iota(kCodeTag, 0), hn::Set(kCodeTag, bit_width),
                                        hn::Set(kCodeTag, first_bit));
    const auto shift_mask = hn::Set(kCodeTag, 31);
    low_indexes_ = hn::ShiftRight<5>(bit_offsets);
    high_indexes_ = hn::And(hn::ShiftRight<5>(hn::Add(bit_offsets, shift_mask)),
                            hn::Set(kCodeTag, kLaneCount - 1));
    right_shifts_ = hn::And(bit_offsets, shift_mask);
    left_shifts_ = hn::And(hn::Sub(hn::Zero(kCodeTag), bit_offsets), shift_mask);
    code_mask_ = hn::Set(kCodeTag, static_cast<uint32_t>((uint64_t{1} << bit_width) - 1));
  }

  HWY_INLINE CodeVector unpack(const uint8_t* data) const {
    const auto words = hn::BitCast(kCodeTag, hn::LoadU(ByteTag(), data));
    const auto low = hn::TableLookupLanes(words, hn::IndicesFromVec(kCodeTag, low_indexes_));
    const auto high = hn::TableLookupLanes(words, hn::IndicesFromVec(kCodeTag, high_indexes_));
    return hn::And(hn::Or(hn::Shr(low, right_shifts_), hn::Shl(high, left_shifts_)), code_mask_);
  }

 private:
  CodeVector low_indexes_, high_indexes_, right_shifts_, left_shifts_, code_mask_;
};

class WordUnpacker {
 public:
  // With four lanes, every second vector may start in the middle of a byte.
  HWY_INLINE explicit WordUnpacker(PackedArray array)
      : array_(array),
        even_(array.bit_width, 0),
        odd_(array.bit_width, kLaneCount * array.bit_width % 8) {}

  // Calls visit(codes, index of the first lane within the word) for the 64 rows of a mask word.
  template <typename Visitor>
  HWY_INLINE void visit_codes(uint32_t word, const Visitor& visit) const {
    const uint8_t* data = array_.data + size_t{word} * 8 * array_.bit_width;
#pragma GCC unroll 16
    for (uint32_t row = 0; row < 64; row += kLaneCount) {
      const uint8_t* vector_data = data + row * array_.bit_width / 8;
      __builtin_prefetch(vector_data + kPrefetchDistanceBytes);
      visit((row % 8 == 0 ? even_ : odd_).unpack(vector_data), row);
    }
  }

 private:
  PackedArray array_;
  LaneUnpacker even_, odd_;
};

// Calls visit(code) for each selected row. The loads are too irregular for the hardware prefetcher,
// so unless they touch few cache lines, those of the next row group are requested along with them.
template <typename Visitor>
HWY_INLINE void gather_codes(PackedArray array, const RowSelection& selection, Visitor visit) {
  const std::span<const uint16_t> rows = selection.get_row_indexes();
  const size_t word_byte_count = size_t{8} * array.bit_width;
  const size_t byte_count =
      (selection.get_end_word() - selection.get_begin_word()) * word_byte_count;
  if (rows.size() * 10 * kCacheLineBytes <= byte_count) {
    for (const uint32_t row : rows) visit(array.get_code(row));
    return;
  }
  const uint8_t* ahead =
      array.data + (kRowGroupWordCount + selection.get_begin_word()) * word_byte_count;
  const size_t stride = byte_count / std::max<size_t>(1, rows.size()) + 1;
  for (const uint32_t row : rows) {
    for (size_t offset = 0; offset < stride; offset += kCacheLineBytes) {
      __builtin_prefetch(ahead + offset, 0, 2);
    }
    ahead += stride;
    visit(array.get_code(row));
  }
}

void unpack_codes(PackedArray array, const RowSelection& selection, uint32_t* codes) {
  if (selection.is_sparse()) {
    return gather_codes(array, selection, [&](uint64_t code) { *codes++ = code; });
  }
  const WordUnpacker unpacker(array);
  const uint32_t end_word = selection.get_end_word();
  const bool is_full = selection.has_only_full_words();
  for (uint32_t word = selection.get_begin_word(); word < end_word; ++word) {
    const uint64_t mask = selection.get_words()[word];
    unpacker.visit_codes(word, [&](CodeVector vector, uint32_t row) HWY_ATTR {
      if (is_full) {
        hn::StoreU(vector, kCodeTag, codes);
        codes += kLaneCount;
      } else {
        codes += store_selected(kCodeTag, vector, mask >> row, codes);
      }
    });
  }
}

HWY_INLINE hn::Vec<ValueTag> map_codes(hn::Vec<ValueTag> codes, const CodeMapping& mapping) {
  codes = hn::Min(codes, hn::Set(kValueTag, mapping.max_code));
  if (mapping.multiplier != 1) codes = hn::Mul(codes, hn::Set(kValueTag, mapping.multiplier));
  return hn::Add(codes, hn::Set(kValueTag, mapping.base));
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
    if (!selection.is_sparse()) return unpack_wide_values(array, mapping, selection, values);
    return gather_codes(array, selection,
                        [&](uint64_t code) { *values++ = mapping.get_value(code); });
  }
  HWY_ALIGN uint32_t codes[kRowGroupRowCount + kOutputPaddingCount];
  HWY_NAMESPACE::unpack_codes(array, selection, codes);
  const uint32_t row_count = selection.get_row_count();
  for (uint32_t index = 0; index < row_count; index += kValueLaneCount) {
    hn::StoreU(map_codes(load_widened(codes + index), mapping), kValueTag,
               reinterpret_cast<uint64_t*>(values) + index);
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

// Unpacks only the selected rows, which suits sparse selections and expensive tests.
template <typename Test>
HWY_INLINE void filter_selected(PackedArray array, RowSelection& selection, const Test& test) {
  HWY_ALIGN uint32_t codes[kRowGroupRowCount + 64];
  HWY_NAMESPACE::unpack_codes(array, selection, codes);
  uint64_t bits[kRowGroupWordCount + 2];
  const uint32_t row_count = selection.get_row_count();
  uint64_t word = 0;
  for (uint32_t index = 0; index < row_count; index += kLaneCount) {
    word = index % 64 == 0 ? 0 : word;
    word |= hn::BitsFromMask(kCodeTag, test(hn::Load(kCodeTag, codes + index))) << index % 64;
    bits[index / 64] = word;
  }
  selection.retain_bits(bits);
}

template <typename Test>
HWY_INLINE void filter_codes(PackedArray array, RowSelection& selection, const Test& test) {
  if (selection.is_sparse()) return filter_selected(array, selection, test);
  const WordUnpacker unpacker(array);
  uint64_t* words = selection.get_mutable_words();
  const uint32_t end_word = selection.get_end_word();
  for (uint32_t word = selection.get_begin_word(); word < end_word; ++word) {
    uint64_t matches = 0;
    unpacker.visit_codes(word, [&](CodeVector codes, uint32_t row) HWY_ATTR {
      matches |= hn::BitsFromMask(kCodeTag, test(codes)) << row;
    });
    words[word] &= matches;
  }
  selection.finish_update();
}

void filter_code_range(PackedArray array, uint32_t min_code, uint32_t max_code,
                       RowSelection& selection) {
  const auto min = hn::Set(kCodeTag, min_code);
  const auto span = hn::Set(kCodeTag, max_code - min_code);
  filter_codes(array, selection,
               [=](CodeVector codes) HWY_ATTR { return hn::Le(hn::Sub(codes, min), span); });
}

void filter_code_bitmap(PackedArray array, uint32_t min_code, uint32_t max_code,
                        const uint32_t* bitmap, uint32_t first_bit, RowSelection& selection) {
  bitmap += first_bit / 32;
  first_bit %= 32;
  const auto min = hn::Set(kCodeTag, min_code);
  const auto span = hn::Set(kCodeTag, max_code - min_code);
  const auto offset = hn::Set(kCodeTag, first_bit);
  const auto make_test = [=](auto load_words) HWY_ATTR {
    return [=](CodeVector codes) HWY_ATTR {
      const auto distances = hn::Sub(codes, min);
      const auto bits = hn::Add(hn::Min(distances, span), offset);
      const auto shifted =
          hn::Shr(load_words(hn::ShiftRight<5>(bits)), hn::And(bits, hn::Set(kCodeTag, 31)));
      return hn::And(hn::Le(distances, span), hn::TestBit(shifted, hn::Set(kCodeTag, 1)));
    };
  };
  if (first_bit + max_code - min_code < 2 * kLaneCount * 32) {
    const auto low_words = hn::LoadU(kCodeTag, bitmap);
    const auto high_words = hn::LoadU(kCodeTag, bitmap + kLaneCount);
    filter_codes(array, selection, make_test([=](CodeVector indexes) HWY_ATTR {
                   return hn::TwoTablesLookupLanes(kCodeTag, low_words, high_words,
                                                   hn::IndicesFromVec(kCodeTag, indexes));
                 }));
  } else {
    filter_selected(array, selection, make_test([=](CodeVector indexes) HWY_ATTR {
                      const hn::RebindToSigned<CodeTag> index_tag;
                      return hn::GatherIndex(kCodeTag, bitmap, hn::BitCast(index_tag, indexes));
                    }));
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

void list_set_bits(const uint64_t* words, uint32_t begin_word, uint32_t end_word,
                   uint16_t* bit_indexes) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX3_DL
  const hn::FixedTag<uint16_t, 32> index_tag;
  auto indexes = hn::Iota(index_tag, begin_word * 64);
  for (uint32_t word = begin_word; word < end_word; ++word) {
    for (uint32_t shift = 0; shift < 64; shift += 32) {
      bit_indexes += store_selected(index_tag, indexes, words[word] >> shift, bit_indexes);
      indexes = hn::Add(indexes, hn::Set(index_tag, 32));
    }
  }
#else
  for (uint32_t word = begin_word; word < end_word; ++word) {
    for (uint64_t bits = words[word]; bits != 0; bits &= bits - 1) {
      *bit_indexes++ = word * 64 + __builtin_ctzll(bits);
    }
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

#define MPP_DISPATCH(name, ...)     \
  HWY_EXPORT_T(name##_table, name); \
  return HWY_DYNAMIC_DISPATCH_T(name##_table)(__VA_ARGS__)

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

void filter_code_range(PackedArray array, uint32_t min_code, uint32_t max_code,
                       RowSelection& selection) {
  MPP_DISPATCH(filter_code_range, array, min_code, max_code, selection);
}

void filter_code_bitmap(PackedArray array, uint32_t min_code, uint32_t max_code,
                        const uint32_t* bitmap, uint32_t first_bit, RowSelection& selection) {
  MPP_DISPATCH(filter_code_bitmap, array, min_code, max_code, bitmap, first_bit, selection);
}

uint32_t count_set_bits(const uint64_t* words, uint32_t word_count) {
  MPP_DISPATCH(count_set_bits, words, word_count);
}

uint32_t count_prefix_words(const uint64_t* words, uint32_t word_count, uint32_t bit_count) {
  MPP_DISPATCH(count_prefix_words, words, word_count, bit_count);
}

void list_set_bits(const uint64_t* words, uint32_t begin_word, uint32_t end_word,
                   uint16_t* bit_indexes) {
  MPP_DISPATCH(list_set_bits, words, begin_word, end_word, bit_indexes);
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
