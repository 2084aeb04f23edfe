// string_agg and array_agg. A list is a concatenation of elements, in any order, so that
// AggregateFunction::kConcatenate can build and merge lists. An element is three variable-length
// integers (its sort position, its prefix size, and its value size plus 1, or 0 for NULL), then the
// prefix and the value. Datums have PostgreSQL's layout on a little-endian machine.

#include <algorithm>
#include <bit>
#include <cstring>

#include "execution/expression/kernel.h"

namespace mpp {
namespace {

static_assert(std::endian::native == std::endian::little);

using Text = std::string_view;

constexpr size_t kVarlenaHeaderSize = 4;
constexpr size_t kMaxAlignment = 8;
constexpr size_t kMaxArrayByteCount = (1 << 30) - 1;

struct ListElement {
  uint64_t position = 0;
  Text prefix;
  std::optional<Text> value;
};

void append_varint(std::string& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

Text take_bytes(Text& input, size_t byte_count) {
  if (byte_count > input.size()) throw Error(sqlstate::kInternalError, "a list is truncated");
  const Text bytes = input.substr(0, byte_count);
  input.remove_prefix(byte_count);
  return bytes;
}

uint64_t take_varint(Text& input) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const auto byte = static_cast<uint8_t>(take_bytes(input, 1)[0]);
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) break;
  }
  return value;
}

std::string encode_element(int64_t position, Text prefix, std::optional<Text> value) {
  std::string output;
  append_varint(output, position);
  append_varint(output, prefix.size());
  append_varint(output, value ? value->size() + 1 : 0);
  output.append(prefix).append(value.value_or(""));
  return output;
}

std::vector<ListElement> decode_sorted_elements(Text list) {
  std::vector<ListElement> elements;
  while (!list.empty()) {
    ListElement& element = elements.emplace_back();
    element.position = take_varint(list);
    const uint64_t prefix_size = take_varint(list);
    const uint64_t value_tag = take_varint(list);
    element.prefix = take_bytes(list, prefix_size);
    if (value_tag != 0) element.value = take_bytes(list, value_tag - 1);
  }
  // The lists of one group that have no ORDER BY keep their common order.
  if (!std::ranges::is_sorted(elements, {}, &ListElement::position)) {
    std::ranges::sort(elements, {}, &ListElement::position);
  }
  return elements;
}

std::string join_elements(Text list) {
  std::string result;
  bool is_first = true;
  for (const ListElement& element : decode_sorted_elements(list)) {
    if (!std::exchange(is_first, false)) result.append(element.prefix);
    result.append(element.value.value_or(""));
  }
  return result;
}

template <typename T>
std::string get_bytes(T value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

void pad_to_alignment(std::string& bytes, size_t alignment) {
  bytes.resize((bytes.size() + alignment - 1) / alignment * alignment);
}

// Returns a one-dimensional array without its varlena header. `length` is the element's typlen.
std::string build_array(Text list, int64_t element_oid, int64_t length, int64_t alignment) {
  const std::vector<ListElement> elements = decode_sorted_elements(list);
  struct {
    int32_t varlena_header = 0;
    int32_t dimension_count = 1;
    // 0 if there is no null bitmap.
    uint32_t data_offset = 0;
    uint32_t element_oid = 0;
    uint32_t element_count = 0;
    int32_t lower_bound = 1;
  } header{.element_oid = static_cast<uint32_t>(element_oid),
           .element_count = static_cast<uint32_t>(elements.size())};
  std::string array(sizeof header, '\0');
  if (std::ranges::any_of(elements, [](const ListElement& element) { return !element.value; })) {
    array.resize(sizeof header + (elements.size() + 7) / 8);
    auto* bitmap = reinterpret_cast<uint8_t*>(&array[sizeof header]);
    for (size_t index = 0; index < elements.size(); ++index) {
      if (elements[index].value) bitmap[index / 8] |= 1U << (index % 8);
    }
    pad_to_alignment(array, kMaxAlignment);
    header.data_offset = array.size();
  }
  std::memcpy(array.data(), &header, sizeof header);
  for (const ListElement& element : elements) {
    if (!element.value) continue;
    if (length < 0) array += get_bytes<uint32_t>((element.value->size() + kVarlenaHeaderSize) << 2);
    array += *element.value;
    pad_to_alignment(array, alignment);
    if (array.size() > kMaxArrayByteCount) {
      throw_error(sqlstate::kProgramLimitExceeded, "array size exceeds the maximum allowed ({})",
                  kMaxArrayByteCount);
    }
  }
  return array.erase(0, kVarlenaHeaderSize);
}

}  // namespace

void register_list_kernels(KernelRegistry& registry) {
  registry.add_row_function({"encode_datum"}, kCheapAndTotal, [](int64_t value, int64_t length) {
    return get_bytes(value).substr(0, length);
  });
  registry.add_row_function({"encode_datum"}, kCheapAndTotal, [](double value, int64_t length) {
    return length == sizeof(float) ? get_bytes(static_cast<float>(value)) : get_bytes(value);
  });
  registry.add_row_function({"encode_datum"}, kCheapAndTotal,
                            [](Int128 value, int64_t /*length*/) { return get_bytes(value); });
  registry.add_row_function({"encode_uuid_datum"}, kCheapAndTotal, [](Int128 value) {
    std::string bytes = get_bytes(static_cast<UInt128>(value) ^ (UInt128{1} << 127));
    std::ranges::reverse(bytes);
    return bytes;
  });
  registry.add_row_function({"encode_list_element"}, kCheapAndTotal,
                            [](int64_t position, Text prefix, Text value) {
                              return encode_element(position, prefix, value);
                            });
  registry.add_row_function({"encode_null_list_element"}, kCheapAndTotal, [](int64_t position) {
    return encode_element(position, "", std::nullopt);
  });
  // Takes the members out of a JSON array or object.
  registry.add_row_function({"remove_brackets"}, kCheapAndTotal, [](Text json) {
    return std::string(json.size() < 2 ? json : json.substr(1, json.size() - 2));
  });
  registry.add_row_function({"list_to_string"}, kCheap,
                            [](Text list) { return join_elements(list); });
  registry.add_row_function({"list_to_array"}, kCheap,
                            [](Text list, int64_t element_oid, int64_t length, int64_t alignment) {
                              return build_array(list, element_oid, length, alignment);
                            });
}

}  // namespace mpp
