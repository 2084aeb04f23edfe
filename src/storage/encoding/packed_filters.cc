// The filters of packed_kernels.h.

#include <utility>

#include "common/simd_targets.h"
#include "storage/encoding/packed_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/encoding/packed_filters.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "common/register_table-inl.h"
#include "storage/encoding/packed_unpacker-inl.h"

HWY_BEFORE_NAMESPACE();
namespace mpp::HWY_NAMESPACE {
namespace {

// Unpacks only the selected rows, which suits sparse selections and expensive tests.
template <typename Test>
HWY_INLINE void filter_selected(PackedArray array, RowSelection& selection, const Test& test) {
  HWY_ALIGN uint32_t codes[kRowGroupRowCount + 64];
  mpp::unpack_codes(array, selection, codes);
  uint64_t bits[kRowGroupWordCount + 2];
  const uint32_t row_count = selection.get_row_count();
  for (uint32_t word = 0; word < get_word_count(row_count); ++word) {
    uint64_t matches = 0;
#pragma GCC unroll 16
    for (uint32_t row = 0; row < 64; row += kLaneCount) {
      const auto is_match = test(hn::Load(kCodeTag, codes + word * 64 + row));
      matches |= hn::BitsFromMask(kCodeTag, is_match) << row;
    }
    bits[word] = matches;
  }
  selection.retain_bits(bits);
}

// Calls match_word(unpacker, word), which returns the matches among 64 rows, for all words.
template <typename Tag, typename MatchWord>
HWY_INLINE void filter_words(PackedArray array, RowSelection& selection,
                             const MatchWord& match_word) {
  const WordUnpacker<Tag> unpacker(array);
  uint64_t* words = selection.get_mutable_words();
  const uint32_t end_word = selection.get_end_word();
  for (uint32_t word = selection.get_begin_word(); word < end_word; ++word) {
    if (words[word] != 0) words[word] &= match_word(unpacker, word);
  }
  selection.finish_update();
}

template <typename Tag, typename Test>
HWY_INLINE void filter_all(Tag tag, PackedArray array, RowSelection& selection, const Test& test) {
  filter_words<Tag>(array, selection, [&](const auto& unpacker, uint32_t word) HWY_ATTR {
    uint64_t matches = 0;
    unpacker.visit_codes(word, [&](hn::Vec<Tag> codes, uint32_t row) HWY_ATTR {
      matches |= hn::BitsFromMask(tag, test(codes)) << row;
    });
    return matches;
  });
}

enum class Method : uint8_t { kSelectedRows, kAllRows, kAllRowsInShortLanes };

HWY_INLINE Method choose_method(PackedArray array, const RowSelection& selection) {
  const bool has_short_lanes = hn::MaxLanes(ShortCodeTag()) > kLaneCount && array.bit_width <= 16;
  const uint32_t lane_count = has_short_lanes ? 2 * kLaneCount : kLaneCount;
  // A selected row costs a little more than a vector of all rows.
  if (selection.is_sparse(48 / lane_count)) return Method::kSelectedRows;
  return has_short_lanes ? Method::kAllRowsInShortLanes : Method::kAllRows;
}

// Calls with_test(tag, run), which passes to run() a cheap test of a vector of codes.
template <typename WithTest>
HWY_INLINE void filter_codes(PackedArray array, RowSelection& selection,
                             const WithTest& with_test) {
  const auto filter_all_with = [&](auto tag) HWY_ATTR {
    with_test(tag, [&](auto test) HWY_ATTR { filter_all(tag, array, selection, test); });
  };
  switch (choose_method(array, selection)) {
    case Method::kSelectedRows:
      return with_test(kCodeTag,
                       [&](auto test) HWY_ATTR { filter_selected(array, selection, test); });
    case Method::kAllRows:
      return filter_all_with(kCodeTag);
    case Method::kAllRowsInShortLanes:
      return filter_all_with(ShortCodeTag());
  }
}

void filter_code_range(PackedArray array, uint32_t min_code, uint32_t max_code,
                       RowSelection& selection) {
  filter_codes(array, selection, [=](auto tag, const auto& run) HWY_ATTR {
    run([min = hn::Set(tag, min_code), span = hn::Set(tag, max_code - min_code)](auto codes)
            HWY_ATTR { return hn::Le(hn::Sub(codes, min), span); });
  });
}

constexpr uint32_t kMaxBitmapVectorCount = 4;
constexpr uint32_t kMaxRegisterBitCount = kMaxBitmapVectorCount * kLaneCount * 32;

#if HWY_TARGET == HWY_AVX2
// Looks up 32 codes at a time in each 16-byte part of `bitmap`. A shuffle returns 0 for a negative
// index and otherwise uses its low 4 bits, so a part is stored as its difference from the previous
// one, and the results of all parts up to the code's own combine to the code's byte.
HWY_INLINE void filter_by_shuffles(PackedArray array, uint32_t min_code, uint32_t bit_count,
                                   const uint8_t* bitmap, RowSelection& selection) {
  constexpr ShortCodeTag kTag;
  constexpr ByteTag kByteTag;
  const uint32_t part_count = bit_count / 128 + 1;
  hn::Vec<ByteTag> parts[kMaxRegisterBitCount / 128];
  auto previous_part = hn::Zero(kByteTag);
  for (uint32_t index = 0; index < part_count; ++index) {
    const auto part = hn::LoadDup128(kByteTag, bitmap + index * 16);
    parts[index] = hn::Xor(part, std::exchange(previous_part, part));
  }
  const auto min = hn::Set(kTag, min_code);
  const auto end = hn::Set(kTag, bit_count);
  const auto single_bits =
      hn::BitCast(kByteTag, hn::Set(hn::Repartition<uint64_t, ByteTag>(), 0x8040201008040201));
  const auto match_word = [&](const auto& unpacker, uint32_t word) HWY_ATTR {
    hn::Vec<ShortCodeTag> bits[4];
    unpacker.visit_codes(word, [&](hn::Vec<ShortCodeTag> codes, uint32_t row) HWY_ATTR {
      bits[row / 16] = hn::Min(hn::Sub(codes, min), end);
    });
    const auto narrow = [&](size_t half, auto convert) HWY_ATTR {
      const __m256i bytes =
          _mm256_packus_epi16(convert(bits[2 * half]).raw, convert(bits[2 * half + 1]).raw);
      return hn::Vec<ByteTag>{_mm256_permute4x64_epi64(bytes, 0xD8)};
    };
    hn::Vec<ByteTag> indexes[2];
    hn::Vec<ByteTag> bytes[2];
    for (size_t half = 0; half < 2; ++half) {
      indexes[half] = narrow(half, [](auto bit) HWY_ATTR { return hn::ShiftRight<3>(bit); });
      bytes[half] = hn::TableLookupBytes(parts[0], indexes[half]);
    }
    for (uint32_t index = 1; index < part_count; ++index) {
      for (size_t half = 0; half < 2; ++half) {
        indexes[half] = hn::Sub(indexes[half], hn::Set(kByteTag, 16));
        bytes[half] = hn::Xor(bytes[half], hn::TableLookupBytesOr0(parts[index], indexes[half]));
      }
    }
    uint64_t matches = 0;
    for (size_t half = 0; half < 2; ++half) {
      const auto shifts =
          narrow(half, [=](auto bit) HWY_ATTR { return hn::And(bit, hn::Set(kTag, 7)); });
      const auto is_match = hn::TestBit(bytes[half], hn::TableLookupBytes(single_bits, shifts));
      matches |= hn::BitsFromMask(kByteTag, is_match) << half * 32;
    }
    return matches;
  };
  filter_words<ShortCodeTag>(array, selection, match_word);
}
#endif

// Precondition: `bit_count` < kMaxRegisterBitCount.
HWY_INLINE void filter_by_small_bitmap(PackedArray array, uint32_t min_code, uint32_t bit_count,
                                       const uint32_t* bitmap, uint32_t first_bit,
                                       RowSelection& selection) {
  // Bit i is for min_code + i. Other codes are directed to the clear bit after the last.
  HWY_ALIGN uint32_t words[kMaxRegisterBitCount / 32] = {};
  for (uint32_t word = 0; word <= bit_count / 32; ++word) {
    words[word] = (uint64_t{bitmap[word + 1]} << 32 | bitmap[word]) >> first_bit;
  }
  words[bit_count / 32] &= (1U << bit_count % 32) - 1;
#if HWY_TARGET == HWY_AVX2
  if (choose_method(array, selection) == Method::kAllRowsInShortLanes) {
    return filter_by_shuffles(array, min_code, bit_count, reinterpret_cast<const uint8_t*>(words),
                              selection);
  }
#endif
  filter_codes(array, selection, [&](auto tag, const auto& run) HWY_ATTR {
    using Lane = hn::TFromD<decltype(tag)>;
    constexpr uint32_t kLaneBitCount = 8 * sizeof(Lane);
    const auto test_with = [&](auto table) HWY_ATTR {
      run([table, tag, min = hn::Set(tag, min_code),
           end = hn::Set(tag, bit_count)](auto codes) HWY_ATTR {
        const auto bits = hn::Min(hn::Sub(codes, min), end);
        const auto lanes = table.look_up(hn::ShiftRight<std::countr_zero(kLaneBitCount)>(bits));
        const auto shifts = hn::And(bits, hn::Set(tag, kLaneBitCount - 1));
        return hn::TestBit(hn::Shr(lanes, shifts), hn::Set(tag, 1));
      });
    };
    visit_register_table<kMaxBitmapVectorCount>(tag, reinterpret_cast<const Lane*>(words),
                                                bit_count / kLaneBitCount + 1, test_with);
  });
}

void filter_code_bitmap(PackedArray array, uint32_t min_code, uint32_t max_code,
                        const uint32_t* bitmap, uint32_t first_bit, RowSelection& selection) {
  bitmap += first_bit / 32;
  first_bit %= 32;
  if (max_code - min_code < kMaxRegisterBitCount - 1) {
    return filter_by_small_bitmap(array, min_code, max_code - min_code + 1, bitmap, first_bit,
                                  selection);
  }
  const auto min = hn::Set(kCodeTag, min_code);
  const auto span = hn::Set(kCodeTag, max_code - min_code);
  const auto offset = hn::Set(kCodeTag, first_bit);
  filter_selected(array, selection, [=](CodeVector codes) HWY_ATTR {
    const auto distances = hn::Sub(codes, min);
    const auto bits = hn::Add(hn::Min(distances, span), offset);
    const auto indexes = hn::BitCast(hn::RebindToSigned<CodeTag>(), hn::ShiftRight<5>(bits));
    const auto shifted =
        hn::Shr(hn::GatherIndex(kCodeTag, bitmap, indexes), hn::And(bits, hn::Set(kCodeTag, 31)));
    return hn::And(hn::Le(distances, span), hn::TestBit(shifted, hn::Set(kCodeTag, 1)));
  });
}

}  // namespace
}  // namespace mpp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace mpp {

void filter_code_range(PackedArray array, uint32_t min_code, uint32_t max_code,
                       RowSelection& selection) {
  MPP_DISPATCH(filter_code_range, array, min_code, max_code, selection);
}

void filter_code_bitmap(PackedArray array, uint32_t min_code, uint32_t max_code,
                        const uint32_t* bitmap, uint32_t first_bit, RowSelection& selection) {
  MPP_DISPATCH(filter_code_bitmap, array, min_code, max_code, bitmap, first_bit, selection);
}

}  // namespace mpp
#endif
