#include "common/table_lookup.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/prefetch.h"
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
  visit_with_prefetch(
      row, row_count, table.size_bytes(), [=](size_t index) { return &table[indexes[index]]; },
      [=, &all_bits](size_t index) { all_bits |= output[index] = table[indexes[index]]; });
  return all_bits;
}

constexpr hn::Repartition<int64_t, decltype(kTag)> kKeyTag;
static_assert(kMaxVectorCount * kLaneCount * sizeof(uint32_t) <= kKeyedTablePaddingBytes);

// Calls store(elements, output) for each vector of keys.
template <typename Output, typename Store>
HWY_INLINE void visit_elements(const KeyedTable& table, std::span<const int64_t> keys,
                               Output* output, const Store& store) {
  const auto first_key = hn::Set(kTag, static_cast<uint32_t>(table.first_key));
  const auto last_index = hn::Set(kTag, table.size - 1);
  const auto element_mask = hn::Set(kTag, UINT32_MAX >> (32 - 8 * table.element_byte_count));
  const auto offset_shift = hn::Set(kTag, std::countr_zero(table.element_byte_count));
  // `load_words` returns words whose low bytes are those at the given byte offsets.
  const auto visit_with = [&](auto load_words) HWY_ATTR {
    const auto look_up_vector = [&](const int64_t* input, Output* results) HWY_ATTR {
      const auto low_words =
          hn::ConcatEven(kTag, hn::BitCast(kTag, hn::LoadU(kKeyTag, input + kLaneCount / 2)),
                         hn::BitCast(kTag, hn::LoadU(kKeyTag, input)));
      const auto indexes = hn::Min(hn::Sub(low_words, first_key), last_index);
      store(hn::And(load_words(hn::Shl(indexes, offset_shift)), element_mask), results);
    };
    size_t row = 0;
    for (; row + kLaneCount <= keys.size(); row += kLaneCount) {
      look_up_vector(keys.data() + row, output + row);
    }
    if (row == keys.size()) return;
    int64_t last_keys[kLaneCount] = {};
    Output last_results[kLaneCount];
    std::ranges::copy(keys.subspan(row), last_keys);
    look_up_vector(last_keys, last_results);
    std::copy_n(last_results, keys.size() - row, output + row);
  };
  const size_t word_count = (table.size * table.element_byte_count + 3) / 4;
  if (word_count > kMaxVectorCount * kLaneCount) {
    return visit_with([words = reinterpret_cast<const uint32_t*>(table.elements)](
                          hn::Vec<decltype(kTag)> offsets) HWY_ATTR {
      return hn::GatherOffset(kTag, words,
                              hn::BitCast(hn::RebindToSigned<decltype(kTag)>(), offsets));
    });
  }
  HWY_ALIGN uint32_t words[kMaxVectorCount * kLaneCount];
  std::memcpy(words, table.elements, sizeof words);
  visit_register_table<kMaxVectorCount>(kTag, words, word_count, [&](auto registers) HWY_ATTR {
    visit_with([registers](hn::Vec<decltype(kTag)> offsets) HWY_ATTR {
      return hn::Shr(registers.look_up(hn::ShiftRight<2>(offsets)),
                     hn::And(hn::ShiftLeft<3>(offsets), hn::Set(kTag, 31)));
    });
  });
}

void look_up_elements(const KeyedTable& table, std::span<const int64_t> keys, uint32_t* output) {
  visit_elements(table, keys, output, [](auto elements, uint32_t* results) HWY_ATTR {
    hn::StoreU(elements, kTag, results);
  });
}

void look_up_integers(const KeyedTable& table, std::span<const int64_t> keys, int64_t base,
                      int64_t* output) {
  const auto bases = hn::Set(kKeyTag, base);
  visit_elements(table, keys, output, [bases](auto elements, int64_t* results) HWY_ATTR {
    hn::StoreU(hn::Add(hn::PromoteLowerTo(kKeyTag, elements), bases), kKeyTag, results);
    hn::StoreU(hn::Add(hn::PromoteUpperTo(kKeyTag, elements), bases), kKeyTag,
               results + kLaneCount / 2);
  });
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

KeyedTable KeyedTable::restrict_keys(IntegerRange range) const {
  const int64_t last_key = first_key + static_cast<int64_t>(size - 1);
  const int64_t min_key = std::clamp(range.min, first_key, last_key);
  const int64_t max_key = std::clamp(range.max, min_key, last_key);
  return {elements + (min_key - first_key) * element_byte_count, element_byte_count, min_key,
          static_cast<size_t>(max_key - min_key) + 1};
}

void look_up_keys(const KeyedTable& table, std::span<const int64_t> keys, uint32_t* output) {
  MPP_DISPATCH(look_up_elements, table, keys, output);
}

void look_up_keys(const KeyedTable& table, std::span<const int64_t> keys, int64_t base,
                  int64_t* output) {
  MPP_DISPATCH(look_up_integers, table, keys, base, output);
}

}  // namespace mpp
#endif
