#include "execution/join/payload_array.h"

#include <algorithm>
#include <cstring>

#include "common/integer_range.h"

namespace mpp {
namespace {

// Filling the array costs less than the rest of the build, and it fits half of an L2 cache.
constexpr uint64_t kMaxByteCount = 512 << 10;
constexpr uint64_t kFreeByteCount = 8 << 10;
constexpr uint64_t kMaxBytesPerRow = 64;

// Returns nullopt unless the values are plain integers whose distances fit 16 bits.
std::optional<IntegerRange> find_narrow_range(const Vector& values) {
  if (values.physical_type != PhysicalType::kInt64 || values.nulls || values.display_scales) {
    return std::nullopt;
  }
  const std::optional<IntegerRange> range = compute_range(values);
  return range && get_span(*range) <= UINT16_MAX ? range : std::nullopt;
}

bool are_elements_equal(const KeyedTable& table) {
  return std::memcmp(table.elements, table.elements + table.element_byte_count,
                     (table.size - 1) * table.element_byte_count) == 0;
}

}  // namespace

std::optional<PayloadArray> PayloadArray::create(std::span<const int64_t> keys,
                                                 IntegerRange key_range,
                                                 std::shared_ptr<const Vector> values,
                                                 const uint32_t* codes) {
  const uint64_t max_byte_count =
      std::min(kMaxByteCount, kFreeByteCount + kMaxBytesPerRow * keys.size());
  if (get_span(key_range) >= max_byte_count) return std::nullopt;
  PayloadArray array;
  array.value_range_ = find_narrow_range(*values);
  const uint64_t max_element =
      array.value_range_ ? get_span(*array.value_range_) : values->row_count - 1;
  array.table_ = {.element_byte_count = max_element <= UINT8_MAX    ? 1U
                                        : max_element <= UINT16_MAX ? 2U
                                                                    : 4U,
                  .first_key = key_range.min,
                  .size = get_span(key_range) + 1};
  if (array.get_byte_count() > max_byte_count) return std::nullopt;
  array.elements_ = allocate_bytes(array.get_byte_count() + kKeyedTablePaddingBytes);
  array.table_.elements = static_cast<uint8_t*>(array.elements_.get());
  const auto fill_elements = [&]<typename Element>() {
    auto* elements = static_cast<Element*>(array.elements_.get());
    std::fill_n(elements, array.table_.size, 0);
    for (size_t row = 0; row < keys.size(); ++row) {
      const uint32_t index = codes != nullptr ? codes[row] : row;
      elements[keys[row] - key_range.min] =
          array.value_range_ ? values->get_values<int64_t>()[index] - array.value_range_->min
                             : index;
    }
  };
  if (array.table_.element_byte_count == 1) {
    fill_elements.operator()<uint8_t>();
  } else if (array.table_.element_byte_count == 2) {
    fill_elements.operator()<uint16_t>();
  } else {
    fill_elements.operator()<uint32_t>();
  }
  array.values_ = std::move(values);
  return array;
}

Vector PayloadArray::look_up_values(const Vector& keys) const {
  // If the probe side is sorted by the key, a batch needs so few elements that they fit the
  // registers, and they are often all equal.
  const KeyedTable table = keys.range ? table_.restrict_keys(*keys.range) : table_;
  const std::span<const int64_t> key_values(keys.get_values<int64_t>(), keys.row_count);
  if (!value_range_ && values_->row_count > 1) {
    std::shared_ptr<uint32_t[]> codes = allocate_array<uint32_t>(keys.row_count);
    look_up_keys(table, key_values, codes.get());
    return make_dictionary_vector(values_, std::move(codes), keys.row_count);
  }
  Vector result = *values_;
  result.row_count = keys.row_count;
  result.layout = !value_range_ || are_elements_equal(table) ? Layout::kConstant : Layout::kFlat;
  if (!value_range_) return result;
  const size_t value_count = result.layout == Layout::kConstant ? 1 : keys.row_count;
  result.values = allocate_bytes(value_count * sizeof(int64_t));
  auto* output = result.get_values<int64_t>();
  look_up_keys(table, key_values.first(value_count), value_range_->min, output);
  result.range = value_count == 1 ? IntegerRange{*output, *output} : *value_range_;
  return result;
}

}  // namespace mpp
