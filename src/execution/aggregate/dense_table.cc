#include "execution/aggregate/dense_table.h"

#include <algorithm>
#include <utility>

#include "common/integer_range.h"
#include "storage/encoding/packed_kernels.h"

namespace mpp {
namespace {

// Slots are listed in steps of this many.
constexpr uint32_t kStepSlotCount = 8192;

uint64_t get_low_mask(DenseTable::FixedBits bits) { return (uint64_t{1} << bits.shift) - 1; }

// The bounds of the key bits above the fixed ones.
IntegerRange get_high_range(IntegerRange key_range, DenseTable::FixedBits bits) {
  const uint32_t shift = std::min(bits.shift + bits.bit_count, 63U);
  return {key_range.min >> shift, key_range.max >> shift};
}

Int128 count_slots(IntegerRange key_range, DenseTable::FixedBits bits) {
  return (Int128{get_span(get_high_range(key_range, bits))} + 1) << bits.shift;
}

bool is_constant_one(const Vector& column) {
  return column.layout == Layout::kConstant && *column.get_values<int64_t>() == 1;
}

}  // namespace

bool DenseFormat::try_add_batch(const Batch& results) {
  Int128 max_magnitude = 0;
  for (size_t index = 0; index < results.columns.size(); ++index) {
    const Vector& column = results.columns[index];
    if (index == columns_.size()) columns_.push_back({column.type_id, column.scale});
    if (column.physical_type != PhysicalType::kInt64 || column.may_have_nulls() ||
        column.display_scales || column.scale != columns_[index].scale) {
      return false;
    }
    if (index == 0) continue;
    const IntegerRange range = get_bounds(column);
    max_magnitude = std::max({max_magnitude, Int128{range.max}, -Int128{range.min}});
  }
  if (max_magnitude * results.row_count > headroom_) return false;
  headroom_ -= static_cast<int64_t>(max_magnitude * results.row_count);
  return true;
}

bool DenseFormat::try_add_format(const DenseFormat& other) {
  const int64_t demand = INT64_MAX - other.headroom_;
  if (columns_ != other.columns_ || demand > headroom_) return false;
  headroom_ -= demand;
  return true;
}

void DenseFormat::apply_to_column(size_t column_index, Vector& values) const {
  values.type_id = columns_[column_index].type_id;
  values.scale = columns_[column_index].scale;
}

size_t DenseTable::estimate_byte_count(size_t sum_count, IntegerRange key_range,
                                       FixedBits fixed_bits) {
  const Int128 slot_count = count_slots(key_range, fixed_bits);
  if (slot_count > UINT32_MAX) return SIZE_MAX;
  return static_cast<size_t>(slot_count) * (sum_count * sizeof(int64_t) + 1);
}

DenseTable::DenseTable(DenseFormat format, IntegerRange key_range, FixedBits fixed_bits)
    : format_(std::move(format)),
      key_range_(key_range),
      fixed_bits_(fixed_bits),
      slot_count_(static_cast<uint32_t>(count_slots(key_range, fixed_bits))),
      is_slot_used_(size_t{get_word_count(slot_count_)} * 64) {
  for (size_t index = 0; index < format_.get_sum_count(); ++index) counters_.add_column();
}

uint32_t DenseTable::count_groups() const {
  return count_set_rows(is_slot_used_.data(), slot_count_);
}

void DenseTable::add_batch(const Batch& results) {
  const uint32_t row_count = results.row_count;
  const Vector key = flatten_vector(results.columns[0]);
  const int64_t* keys = key.get_values<int64_t>();
  const auto [shift, bit_count] = fixed_bits_;
  fixed_value_ = keys[0] & ((uint64_t{1} << bit_count) - 1) << shift;
  const auto slot_array = allocate_array<uint32_t>(row_count);
  uint32_t* slots = slot_array.get();
  for_each_row(row_count, [=, low_mask = get_low_mask(fixed_bits_),
                           min_high = get_high_range(key_range_, fixed_bits_).min](size_t row) {
    slots[row] = ((keys[row] >> (shift + bit_count)) - min_high) << shift | (keys[row] & low_mask);
  });
  uint8_t* flags = is_slot_used_.data();
#pragma GCC unroll 8
  for (const uint32_t slot : std::span(slots, row_count)) flags[slot] = 1;
  for (size_t index = 0; index < format_.get_sum_count(); ++index) {
    const Vector& sums = results.columns[index + 1];
    is_constant_one(sums) ? counters_.set_unit_addends(index)
                          : counters_.set_addends(index, flatten_vector(sums).values);
  }
  counters_.add_batch({slots, row_count, slot_count_});
}

void DenseTable::list_used_slots(size_t min_count) {
  for (uint32_t& first_slot = next_listed_slot_;
       first_slot < slot_count_ && listed_slots_.size() < min_count; first_slot += kStepSlotCount) {
    const uint32_t word_count = get_word_count(std::min(kStepSlotCount, slot_count_ - first_slot));
    uint64_t words[kStepSlotCount / 64];
    pack_flags(&is_slot_used_[first_slot], word_count * 64, words);
    const uint32_t count = count_set_bits(words, word_count);
    if (count == 0) continue;
    std::fill_n(&is_slot_used_[first_slot], word_count * 64, 0);
    uint16_t offsets[kStepSlotCount + 64];
    list_set_bits(words, 0, word_count, count, offsets);
    listed_slots_.resize(listed_slots_.size() + count);
    for_each_row(count,
                 [=, input = +offsets, output = &listed_slots_[listed_slots_.size() - count]](
                     size_t index) { output[index] = first_slot + input[index]; });
  }
}

bool DenseTable::take_results(Batch& results, uint32_t max_row_count) {
  list_used_slots(max_row_count);
  const auto row_count = std::min<uint32_t>(listed_slots_.size(), max_row_count);
  if (row_count == 0) {
    next_listed_slot_ = 0;
    return false;
  }
  const std::span<const uint32_t> slots(listed_slots_.data(), row_count);
  Vector keys = generate_vector<int64_t>(
      TypeId::kInt64, row_count,
      [slots, bits = fixed_bits_, fixed_value = fixed_value_, low_mask = get_low_mask(fixed_bits_),
       min_high = get_high_range(key_range_, fixed_bits_).min](size_t row) {
        const uint64_t high = min_high + (slots[row] >> bits.shift);
        return static_cast<int64_t>(high << (bits.shift + bits.bit_count) | fixed_value |
                                    (slots[row] & low_mask));
      });
  keys.range = {keys.get_values<int64_t>()[0], keys.get_values<int64_t>()[row_count - 1]};
  results = {.columns = {std::move(keys)}, .row_count = row_count};
  for (size_t index = 0; index < format_.get_sum_count(); ++index) {
    results.columns.push_back(counters_.take_counters(index, slots));
  }
  for (size_t index = 0; index < results.columns.size(); ++index) {
    format_.apply_to_column(index, results.columns[index]);
  }
  listed_slots_.erase(listed_slots_.begin(), listed_slots_.begin() + row_count);
  return true;
}

}  // namespace mpp
