// Turns packed codes into vectors. Highway includes this file once per target.
#if defined(MPP_PACKED_UNPACKER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MPP_PACKED_UNPACKER_INL_H
#undef MPP_PACKED_UNPACKER_INL_H
#else
#define MPP_PACKED_UNPACKER_INL_H
#endif

#include <hwy/highway.h>

#include <bit>
#include <type_traits>

#include "storage/encoding/packed_kernels.h"

HWY_BEFORE_NAMESPACE();
namespace mpp::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using CodeTag = hn::CappedTag<uint32_t, 16>;
using CodeVector = hn::Vec<CodeTag>;
using ByteTag = hn::Repartition<uint8_t, CodeTag>;
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
// The lanes for codes of up to 16 bits.
using ShortCodeTag = hn::Repartition<uint16_t, CodeTag>;
#else
using ShortCodeTag = CodeTag;
#endif
inline constexpr CodeTag kCodeTag;
inline constexpr uint32_t kLaneCount = hn::MaxLanes(kCodeTag);
// Hardware prefetchers stop at page boundaries; this distance also reaches the next row group.
inline constexpr ptrdiff_t kPrefetchDistanceBytes = 8192;

// On AMD such a line passes through the L2 cache and skips the L3, which then keeps the tables of
// joins and aggregates. On Intel it stays only in the L1, and would be evicted before its use.
HWY_INLINE bool prefers_non_temporal_prefetch() {
#if HWY_ARCH_X86_64
  return __builtin_cpu_is("amd");
#else
  return false;
#endif
}

// Calls `function` with the locality argument of __builtin_prefetch() as a constant.
template <int kTemporalLocality, typename Function>
HWY_INLINE void visit_prefetch_locality(bool is_non_temporal, const Function& function) {
  if (is_non_temporal) return function(std::integral_constant<int, 0>());
  function(std::integral_constant<int, kTemporalLocality>());
}

#if HWY_TARGET == HWY_AVX2

// Extracts one vector of codes. Each half of the vector is loaded from its own address, because
// AVX2 shuffles bytes within a half several times faster than it permutes lanes across both.
template <typename Tag>
class LaneUnpacker {
 public:
  HWY_INLINE LaneUnpacker(uint32_t bit_width, uint32_t /*first_bit*/)
      : upper_offset_(kHalfLaneCount * bit_width / 8), is_wide_(bit_width > 25) {
    const auto lane_offsets = hn::Mul(hn::Iota(kTag, 0), hn::Set(kTag, bit_width));
    const auto bit_offsets = hn::Sub(
        lane_offsets,
        hn::IfThenZeroElse(hn::FirstN(kTag, kHalfLaneCount), hn::Set(kTag, upper_offset_ * 8)));
    code_mask_ = hn::Set(kTag, static_cast<uint32_t>((uint64_t{1} << bit_width) - 1));
    if constexpr (kHasShortLanes) {
      // A code is in the high bits of one word and the low bits of the next, which it always
      // reaches. Multiplications replace the missing variable shifts of 16-bit lanes.
      const auto high_words = hn::ShiftRight<4>(hn::Add(bit_offsets, hn::Set(kTag, 15)));
      high_bytes_ = hn::MulAdd(high_words, hn::Set(kTag, 0x0202), hn::Set(kTag, 0x0100));
      low_bytes_ = hn::Sub(high_bytes_, hn::Set(kTag, 0x0202));
      shifts_ = hn::Shl(hn::Set(kTag, 1),
                        hn::And(hn::Sub(hn::Zero(kTag), bit_offsets), hn::Set(kTag, 15)));
    } else {
      low_bytes_ = hn::MulAdd(hn::ShiftRight<3>(bit_offsets), hn::Set(kTag, 0x01010101),
                              hn::Set(kTag, 0x03020100));
      high_bytes_ = hn::Add(low_bytes_, hn::Set(kTag, 0x01010101));
      shifts_ = hn::And(bit_offsets, hn::Set(kTag, 7));
    }
  }

  HWY_INLINE hn::Vec<Tag> unpack(const uint8_t* data) const {
    const __m256i bytes =
        _mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(data + upper_offset_),
                            reinterpret_cast<const __m128i*>(data));
    const hn::Vec<Tag> low{_mm256_shuffle_epi8(bytes, low_bytes_.raw)};
    const hn::Vec<Tag> high{_mm256_shuffle_epi8(bytes, high_bytes_.raw)};
    if constexpr (kHasShortLanes) {
      return hn::And(hn::Or(hn::MulHigh(low, shifts_), hn::Mul(high, shifts_)), code_mask_);
    } else {
      auto codes = hn::Shr(low, shifts_);
      if (is_wide_) codes = hn::Or(codes, hn::Shl(high, hn::Sub(hn::Set(kTag, 8), shifts_)));
      return hn::And(codes, code_mask_);
    }
  }

 private:
  static constexpr Tag kTag{};
  static constexpr bool kHasShortLanes = sizeof(hn::TFromD<Tag>) == 2;
  static constexpr uint32_t kHalfLaneCount = hn::MaxLanes(kTag) / 2;

  size_t upper_offset_;
  // Whether a code can span five bytes.
  bool is_wide_;
  hn::Vec<Tag> low_bytes_, high_bytes_, shifts_, code_mask_;
};

#else

// Extracts one vector of codes: each lane combines the two lane-sized words that hold its code.
template <typename Tag>
class LaneUnpacker {
 public:
  HWY_INLINE LaneUnpacker(uint32_t bit_width, uint32_t first_bit) {
    constexpr uint32_t kLaneBitCount = 8 * sizeof(hn::TFromD<Tag>);
    constexpr int kLaneBitCountLog = std::countr_zero(kLaneBitCount);
    const auto bit_offsets =
        hn::MulAdd(hn::Iota(kTag, 0), hn::Set(kTag, bit_width), hn::Set(kTag, first_bit));
    const auto shift_mask = hn::Set(kTag, kLaneBitCount - 1);
    low_indexes_ = hn::ShiftRight<kLaneBitCountLog>(bit_offsets);
    high_indexes_ = hn::And(hn::ShiftRight<kLaneBitCountLog>(hn::Add(bit_offsets, shift_mask)),
                            hn::Set(kTag, hn::MaxLanes(kTag) - 1));
    right_shifts_ = hn::And(bit_offsets, shift_mask);
    left_shifts_ = hn::And(hn::Sub(hn::Zero(kTag), bit_offsets), shift_mask);
    code_mask_ = hn::Set(kTag, static_cast<uint32_t>((uint64_t{1} << bit_width) - 1));
  }

  HWY_INLINE hn::Vec<Tag> unpack(const uint8_t* data) const {
    const auto words = hn::BitCast(kTag, hn::LoadU(ByteTag(), data));
    const auto low = hn::TableLookupLanes(words, hn::IndicesFromVec(kTag, low_indexes_));
    const auto high = hn::TableLookupLanes(words, hn::IndicesFromVec(kTag, high_indexes_));
    return hn::And(combine_words(low, high), code_mask_);
  }

 private:
  static constexpr Tag kTag{};

  HWY_INLINE hn::Vec<Tag> combine_words(hn::Vec<Tag> low, hn::Vec<Tag> high) const {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX3_DL
    if constexpr (sizeof(hn::TFromD<Tag>) == 2) {
      return {_mm512_shrdv_epi16(low.raw, high.raw, right_shifts_.raw)};
    } else {
      return {_mm512_shrdv_epi32(low.raw, high.raw, right_shifts_.raw)};
    }
#else
    return hn::Or(hn::Shr(low, right_shifts_), hn::Shl(high, left_shifts_));
#endif
  }

  hn::Vec<Tag> low_indexes_, high_indexes_, right_shifts_, left_shifts_, code_mask_;
};

#endif

template <typename Tag = CodeTag>
class WordUnpacker {
 public:
  // With four lanes, every second vector may start in the middle of a byte.
  HWY_INLINE explicit WordUnpacker(PackedArray array)
      : array_(array),
        prefetch_offset_(array.next_group_offset != 0 ? array.next_group_offset
                                                      : kPrefetchDistanceBytes),
        even_(array.bit_width, 0),
        odd_(array.bit_width, hn::MaxLanes(Tag()) * array.bit_width % 8) {}

  // Calls visit(codes, index of the first lane within the word) for the 64 rows of a mask word.
  template <typename Visitor>
  HWY_INLINE void visit_codes(uint32_t word, const Visitor& visit) const {
    const uint8_t* data = array_.data + size_t{word} * 8 * array_.bit_width;
    visit_prefetch_locality<3>(is_non_temporal_, [&](auto locality) HWY_ATTR {
      // The codes of this many rows take at most one cache line.
      constexpr uint32_t kRowsPerPrefetch = 64 / sizeof(hn::TFromD<Tag>);
#pragma GCC unroll 4
      for (uint32_t row = 0; row < 64; row += kRowsPerPrefetch) {
        __builtin_prefetch(data + row * array_.bit_width / 8 + prefetch_offset_, 0, locality());
      }
    });
#pragma GCC unroll 16
    for (uint32_t row = 0; row < 64; row += hn::MaxLanes(Tag())) {
      visit((row % 8 == 0 ? even_ : odd_).unpack(data + row * array_.bit_width / 8), row);
    }
  }

 private:
  PackedArray array_;
  ptrdiff_t prefetch_offset_;
  bool is_non_temporal_ = prefers_non_temporal_prefetch();
  LaneUnpacker<Tag> even_, odd_;
};

}  // namespace mpp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
