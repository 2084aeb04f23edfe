#include "common/table_lookup.h"

#include "common/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/table_lookup.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "common/register_table-inl.h"

HWY_BEFORE_NAMESPACE();
namespace mpp::HWY_NAMESPACE {
namespace {

constexpr hn::CappedTag<uint32_t, 16> kTag;
constexpr size_t kLaneCount = hn::MaxLanes(kTag);
// With more vectors, a lookup would take longer than one load per lane.
constexpr size_t kMaxVectorCount = kLaneCount >= 16 ? 8 : 2;
constexpr size_t kMaxPackedElementCount = kLaneCount >= 8 ? kMaxVectorCount * kLaneCount * 4 : 0;

// Stores each element plus 1 as a byte. Returns false if one does not fit.
bool try_pack_bytes(std::span<const uint32_t> table, uint8_t* __restrict bytes) {
  uint32_t all_bits = 0;
  for (const uint32_t element : table) {
    all_bits |= element + 1;
    *bytes++ = element + 1;
  }
  return all_bits <= UINT8_MAX;
}

uint32_t look_up_rows(std::span<const uint32_t> table, const uint32_t* indexes, size_t row_count,
                      uint32_t* output) {
  uint32_t all_bits = 0;
  size_t row = 0;
  HWY_ALIGN uint32_t words[kMaxVectorCount * kLaneCount] = {};
  if (table.size() <= kMaxPackedElementCount && table.size() < row_count &&
      try_pack_bytes(table, reinterpret_cast<uint8_t*>(words))) {
    row = row_count / kLaneCount * kLaneCount;
    visit_register_table<kMaxVectorCount>(
        kTag, words, (table.size() + 3) / 4, [&, end_row = row](auto registers) HWY_ATTR {
          const uint32_t* input = indexes;
          uint32_t* results = output;
          auto combined = hn::Zero(kTag);
          for (size_t index = 0; index < end_row; index += kLaneCount) {
            const auto keys = hn::LoadU(kTag, input + index);
            const auto shifts = hn::And(hn::ShiftLeft<3>(keys), hn::Set(kTag, 31));
            const auto bytes = hn::Shr(registers.look_up(hn::ShiftRight<2>(keys)), shifts);
            const auto values = hn::Sub(hn::And(bytes, hn::Set(kTag, 0xFF)), hn::Set(kTag, 1));
            combined = hn::Or(combined, values);
            hn::StoreU(values, kTag, results + index);
          }
          HWY_ALIGN uint32_t lanes[kLaneCount];
          hn::Store(combined, kTag, lanes);
          for (const uint32_t lane : lanes) all_bits |= lane;
        });
  }
  // Scalar loads are faster than the compiler's emulation of a gather.
#pragma GCC novector
#pragma GCC unroll 8
  for (; row < row_count; ++row) all_bits |= output[row] = table[indexes[row]];
  return all_bits;
}

}  // namespace
}  // namespace mpp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace mpp {

uint32_t look_up_rows(std::span<const uint32_t> table, const uint32_t* indexes, size_t row_count,
                      uint32_t* output) {
  MPP_DISPATCH(look_up_rows, table, indexes, row_count, output);
}

}  // namespace mpp
#endif
