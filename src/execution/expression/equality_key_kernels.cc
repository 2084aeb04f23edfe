// Strings that are equal exactly if two arrays or jsonb values are. The values' own bytes are not:
// jsonb keeps a number's display scale, and an array may keep a null bitmap without a NULL. Both
// arrive in PostgreSQL's layout, without their varlena header.

#include <cstring>
#include <deque>

#include "execution/expression/kernel.h"

namespace mpp {
namespace {

using Text = std::string_view;

constexpr size_t kVarlenaHeaderSize = 4;

Text get_range(Text bytes, size_t offset, size_t byte_count) {
  if (offset > bytes.size() || byte_count > bytes.size() - offset) {
    throw Error(sqlstate::kDataCorrupted, "an array or jsonb value is truncated");
  }
  return bytes.substr(offset, byte_count);
}

template <typename T>
T load_field(Text bytes, size_t offset) {
  T value{};
  std::memcpy(&value, get_range(bytes, offset, sizeof value).data(), sizeof value);
  return value;
}

void append_word(std::string& key, uint32_t word) {
  key.append(reinterpret_cast<const char*>(&word), sizeof word);
}

size_t align_offset(size_t offset, size_t alignment) {
  return (offset + alignment - 1) / alignment * alignment;
}

// Returns the content of the varlena at `offset`, and moves `offset` past it.
Text take_varlena(Text bytes, size_t& offset) {
  const auto first_byte = load_field<uint8_t>(bytes, offset);
  const bool is_short = (first_byte & 1) != 0;
  const size_t header_size = is_short ? 1 : kVarlenaHeaderSize;
  const size_t size = is_short ? first_byte >> 1 : load_field<uint32_t>(bytes, offset) >> 2;
  return get_range(bytes, std::exchange(offset, offset + size) + header_size, size - header_size);
}

// `length` and `alignment` are those of the element type, whose equal values have equal bytes.
std::string make_array_key(Text array, int64_t length, int64_t alignment) {
  constexpr size_t kDimensionsOffset = 12;
  constexpr size_t kMaxAlignment = 8;
  const size_t dimension_count = load_field<uint32_t>(array, 0);
  const size_t data_offset = load_field<uint32_t>(array, 4);
  // The lengths of the dimensions are followed by their lower bounds, and then by the bitmap.
  const Text bounds = get_range(array, kDimensionsOffset, 8 * dimension_count);
  const size_t bitmap_offset = kDimensionsOffset + bounds.size();
  size_t element_count = dimension_count > 0 ? 1 : 0;
  for (size_t index = 0; index < dimension_count; ++index) {
    element_count *= load_field<uint32_t>(bounds, 4 * index);
  }
  const size_t first_offset = data_offset != 0
                                  ? data_offset
                                  : align_offset(kVarlenaHeaderSize + bitmap_offset, kMaxAlignment);
  const Text data = array.substr(std::min(array.size(), first_offset - kVarlenaHeaderSize));
  std::string key(1, static_cast<char>(dimension_count));
  key += bounds;
  for (size_t index = 0, offset = 0; index < element_count; ++index) {
    const bool is_null =
        data_offset != 0 &&
        (load_field<uint8_t>(array, bitmap_offset + index / 8) >> index % 8 & 1) == 0;
    key.push_back(is_null ? 1 : 0);
    if (is_null) continue;
    const Text element = length < 0
                             ? take_varlena(data, offset)
                             : get_range(data, std::exchange(offset, offset + length), length);
    if (length < 0) append_word(key, element.size());
    key += element;
    offset = align_offset(offset, alignment);
  }
  return key;
}

// Appends the sign, the weight and the digits, which have no leading or trailing zeros.
void append_number(std::string& key, Text number) {
  const auto header = load_field<uint16_t>(number, 0);
  const bool is_short = (header & 0x8000) != 0;
  const bool is_negative = (header & (is_short ? 0x2000 : 0x4000)) != 0;
  const int weight = is_short ? (header & 0x3F) - (header & 0x40) : load_field<int16_t>(number, 2);
  const Text digits = number.substr(is_short ? 2 : 4);
  append_word(key, 2 * weight + (is_negative ? 1 : 0));
  append_word(key, digits.size());
  key += digits;
}

// Visits the containers breadth first, so that nesting needs no stack. Object keys are sorted.
std::string make_jsonb_key(Text jsonb) {
  constexpr uint32_t kSizeMask = 0x0FFFFFFF;
  constexpr uint32_t kObjectFlag = 0x20000000;
  constexpr uint32_t kTypeMask = 0x70000000;
  constexpr uint32_t kNumberType = 0x10000000;
  constexpr uint32_t kContainerType = 0x50000000;
  constexpr uint32_t kEndOffsetFlag = 0x80000000;
  std::string key;
  for (std::deque<Text> containers{jsonb}; !containers.empty(); containers.pop_front()) {
    const Text container = containers.front();
    const auto header = load_field<uint32_t>(container, 0);
    const size_t entry_count = size_t{header & kSizeMask} * ((header & kObjectFlag) != 0 ? 2 : 1);
    const size_t data_offset = 4 + 4 * entry_count;
    append_word(key, header);
    for (size_t index = 0, end = data_offset; index < entry_count; ++index) {
      const auto entry = load_field<uint32_t>(container, 4 + 4 * index);
      const uint32_t type = entry & kTypeMask;
      size_t begin = end;
      end = ((entry & kEndOffsetFlag) != 0 ? data_offset : begin) + (entry & kSizeMask);
      if (type == kNumberType || type == kContainerType) {
        append_word(key, type);
        begin = align_offset(begin, 4);
      }
      const Text value = get_range(container, begin, end - begin);
      if (type == kNumberType) {
        append_number(key, take_varlena(container, begin));
      } else if (type == kContainerType) {
        containers.push_back(value);
      } else {
        append_word(key, type | value.size());
        key += value;
      }
    }
  }
  return key;
}

}  // namespace

void register_equality_key_kernels(KernelRegistry& registry) {
  registry.add_row_function({"array_equality_key"}, kExpensiveAndTotal,
                            [](Text array, int64_t length, int64_t alignment) {
                              return make_array_key(array, length, alignment);
                            });
  registry.add_row_function({"jsonb_equality_key"}, kExpensiveAndTotal,
                            [](Text jsonb) { return make_jsonb_key(jsonb); });
}

}  // namespace mpp
