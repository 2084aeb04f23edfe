#include "execution/expression/stored_values.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "common/error.h"
#include "execution/long_computation.h"

namespace mpp {
namespace {

constexpr size_t kVarlenaHeaderSize = 4;
// The dimension count, the data offset and the element type.
constexpr size_t kArrayHeaderSize = 12;

constexpr uint32_t kJsonbCountMask = 0x0FFFFFFF;
constexpr uint32_t kJsonbScalarFlag = 0x10000000;
constexpr uint32_t kJsonbObjectFlag = 0x20000000;
constexpr uint32_t kJsonbArrayFlag = 0x40000000;
// Such an entry has the end offset of its value, and any other has its length.
constexpr uint32_t kJsonbOffsetFlag = 0x80000000;
constexpr int kJsonbKindShift = 28;

constexpr size_t align_up(size_t offset, size_t alignment) {
  return (offset + alignment - 1) & ~(alignment - 1);
}

template <typename T>
void append_bytes(std::string& output, T value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

size_t get_element_size(TypeId type_id) {
  using enum TypeId;
  if (type_id == kBool) return 1;
  if (type_id == kInt16) return 2;
  if (type_id == kInt32 || type_id == kDate || type_id == kFloat32) return 4;
  if (type_id == kInterval || type_id == kUuid) return 16;
  return type_id == kNumeric || get_physical_type(type_id) == PhysicalType::kString ? 0 : 8;
}

void append_json_string(std::string_view text, std::string& output) {
  constexpr std::string_view kEscaped = "\"\\\b\f\n\r\t";
  output += '"';
  for (const char byte : text) {
    if (static_cast<uint8_t>(byte) >= ' ' && byte != '"' && byte != '\\') {
      output += byte;
    } else if (const size_t index = kEscaped.find(byte); index != std::string_view::npos) {
      output += {'\\', "\"\\bfnrt"[index]};
    } else {
      fmt::format_to(std::back_inserter(output), "\\u{:04x}", static_cast<int>(byte));
    }
  }
  output += '"';
}

}  // namespace

void append_stored_numeric(std::string_view content, std::string& output) {
  const auto header = load_unaligned<uint16_t>(content.data());
  if ((header & 0xC000) == 0xC000) {
    output += header == 0xC000 ? "NaN" : header == 0xD000 ? "Infinity" : "-Infinity";
    return;
  }
  const bool is_short = (header & 0x8000) != 0;
  const int scale = is_short ? (header >> 7) & 0x3F : header & 0x3FFF;
  const int weight =
      is_short ? (header & 0x3F) - (header & 0x40) : load_unaligned<int16_t>(content.data() + 2);
  content.remove_prefix(is_short ? 2 : 4);
  // Digits have base 10000, and the first has the exponent `weight`.
  const auto append_digit = [&](int index) {
    const bool is_stored = index >= 0 && index < std::ssize(content) / 2;
    const int digit =
        is_stored ? load_unaligned<int16_t>(content.data() + 2 * ptrdiff_t{index}) : 0;
    for (const int divisor : {1000, 100, 10, 1})
      output += static_cast<char>('0' + digit / divisor % 10);
  };
  if ((header & (is_short ? 0x2000 : 0x4000)) != 0) output += '-';
  const size_t start = output.size();
  for (int index = std::min(weight, 0); index <= weight; ++index)
    append_digit(weight < 0 ? -1 : index);
  output.erase(start, std::min(output.find_first_not_of('0', start), output.size() - 1) - start);
  if (scale == 0) return;
  output += '.';
  const size_t end = output.size() + scale;
  for (int index = weight + 1; output.size() < end; ++index) append_digit(index);
  output.resize(end);
}

StoredArray::StoredArray(std::string_view content, TypeId element_type_id)
    : content_(content.data()),
      dimension_count_(load_unaligned<int32_t>(content_)),
      element_size_(get_element_size(element_type_id)) {
  element_count_ = dimension_count_ > 0 ? 1 : 0;
  for (int index = 0; index < dimension_count_; ++index) element_count_ *= get_length(index);
  const size_t header_size = kArrayHeaderSize + 2 * sizeof(int32_t) * dimension_count_;
  const auto data_offset = load_unaligned<uint32_t>(content_ + 4);
  if (data_offset != 0) null_bitmap_ = reinterpret_cast<const uint8_t*>(content_ + header_size);
  next_offset_ = data_offset != 0 ? data_offset - kVarlenaHeaderSize : header_size;
}

int32_t StoredArray::get_length(int index) const {
  return load_unaligned<int32_t>(content_ + kArrayHeaderSize + sizeof(int32_t) * index);
}

int32_t StoredArray::get_lower_bound(int index) const {
  return get_length(dimension_count_ + index);
}

std::optional<std::string_view> StoredArray::read_element() {
  const int64_t index = next_index_++;
  if (null_bitmap_ != nullptr && (null_bitmap_[index / 8] >> (index % 8) & 1) == 0)
    return std::nullopt;
  if (element_size_ != 0)
    return std::string_view(content_ + std::exchange(next_offset_, next_offset_ + element_size_),
                            element_size_);
  const std::string_view element = get_varlena_content(content_ + next_offset_);
  next_offset_ = align_up(element.data() + element.size() - content_, 4);
  return element;
}

void append_stored_element(std::optional<std::string_view> element, TypeId type_id,
                           VectorBuilder& builder) {
  if (!element) return builder.append_null();
  const char* bytes = element->data();
  switch (type_id) {
    case TypeId::kBool:
      return builder.append_int64(*bytes != 0 ? 1 : 0);
    case TypeId::kInt16:
      return builder.append_int64(load_unaligned<int16_t>(bytes));
    case TypeId::kInt32:
    case TypeId::kDate:
      return builder.append_int64(load_unaligned<int32_t>(bytes));
    case TypeId::kFloat32:
      return builder.append_double(load_unaligned<float>(bytes));
    case TypeId::kFloat64:
      return builder.append_double(load_unaligned<double>(bytes));
    case TypeId::kInterval:
      return builder.append_int128(load_unaligned<Int128>(bytes));
    case TypeId::kUuid:
      return builder.append_int128(static_cast<Int128>(
          UInt128{__builtin_bswap64(load_unaligned<uint64_t>(bytes)) ^ uint64_t{1} << 63} << 64 |
          __builtin_bswap64(load_unaligned<uint64_t>(bytes + 8))));
    case TypeId::kNumeric: {
      std::string text;
      append_stored_numeric(*element, text);
      return builder.append_numeric_text(text);
    }
    case TypeId::kText:
    case TypeId::kBpchar:
      return builder.append_string(*element);
    default:
      return builder.append_int64(load_unaligned<int64_t>(bytes));
  }
}

std::string build_text_array(std::span<const std::string_view> elements) {
  constexpr uint32_t kTextOid = 25;
  const auto count = static_cast<uint32_t>(elements.size());
  std::string array;
  // The varlena header is included until the end, since offsets count from it.
  for (const uint32_t field : {0U, count > 0 ? 1U : 0U, 0U, kTextOid}) append_bytes(array, field);
  if (count > 0) append_bytes(array, uint64_t{1} << 32 | count);
  if (std::ranges::count(elements, nullptr, &std::string_view::data) > 0) {
    const size_t bitmap_offset = array.size();
    array.resize(align_up(bitmap_offset + (count + 7) / 8, 8));
    for (uint32_t index = 0; index < count; ++index) {
      auto& byte = reinterpret_cast<uint8_t&>(array[bitmap_offset + index / 8]);
      if (elements[index].data() != nullptr) byte |= 1U << (index % 8);
    }
    const auto data_offset = static_cast<uint32_t>(array.size());
    std::memcpy(&array[8], &data_offset, sizeof data_offset);
  }
  for (const std::string_view element : elements) {
    if (element.data() == nullptr) continue;
    append_bytes(array, static_cast<uint32_t>((element.size() + kVarlenaHeaderSize) << 2));
    array.append(element).resize(align_up(array.size(), 4));
    if (array.size() >= size_t{1} << 30) {
      throw_error(sqlstate::kProgramLimitExceeded, "array size exceeds the maximum allowed ({})",
                  (size_t{1} << 30) - 1);
    }
  }
  return array.erase(0, kVarlenaHeaderSize);
}

JsonbValue JsonbValue::parse_document(std::string_view content) {
  const JsonbValue root{Kind::kContainer, content};
  return (load_unaligned<uint32_t>(content.data()) & kJsonbScalarFlag) != 0 ? root.get_child(0)
                                                                            : root;
}

bool JsonbValue::is_object() const {
  return kind == Kind::kContainer &&
         (load_unaligned<uint32_t>(bytes.data()) & kJsonbObjectFlag) != 0;
}

uint32_t JsonbValue::get_size() const {
  return load_unaligned<uint32_t>(bytes.data()) & kJsonbCountMask;
}

JsonbValue JsonbValue::get_child(uint32_t index) const {
  const auto get_entry = [&](size_t position) {
    return load_unaligned<uint32_t>(bytes.data() + sizeof(uint32_t) * (1 + position));
  };
  size_t begin = 0;
  for (uint32_t position = index; position-- > 0;) {
    begin += get_entry(position) & kJsonbCountMask;
    if ((get_entry(position) & kJsonbOffsetFlag) != 0) break;
  }
  const uint32_t entry = get_entry(index);
  const size_t end = (entry & kJsonbCountMask) + ((entry & kJsonbOffsetFlag) != 0 ? 0 : begin);
  const auto child_kind = static_cast<Kind>(entry >> kJsonbKindShift & 7);
  if (child_kind == Kind::kNumeric || child_kind == Kind::kContainer) begin = align_up(begin, 4);
  const char* data =
      bytes.data() + sizeof(uint32_t) * (1 + size_t{get_size()} * (is_object() ? 2 : 1));
  return {child_kind, {data + begin, data + end}};
}

// Keys are sorted by their length, and then by their bytes.
std::optional<JsonbValue> JsonbValue::find_field(std::string_view key) const {
  if (!is_object()) return std::nullopt;
  for (uint32_t low = 0, high = get_size(); low < high;) {
    const uint32_t middle = (low + high) / 2;
    const std::string_view candidate = get_child(middle).bytes;
    const auto order = std::pair(candidate.size(), candidate) <=> std::pair(key.size(), key);
    if (order == 0) return get_child(get_size() + middle);
    (order < 0 ? low : high) = order < 0 ? middle + 1 : middle;
  }
  return std::nullopt;
}

std::optional<JsonbValue> JsonbValue::find_element(int64_t index) const {
  if (!is_array()) return std::nullopt;
  if (index < 0) index += get_size();
  if (index < 0 || index >= get_size()) return std::nullopt;
  return get_child(static_cast<uint32_t>(index));
}

void JsonbValue::append_document(std::string& output) const {
  if (kind != Kind::kContainer) {
    append_bytes(output, kJsonbArrayFlag | kJsonbScalarFlag | 1);
    append_bytes(output, kJsonbOffsetFlag | static_cast<uint32_t>(kind) << kJsonbKindShift |
                             static_cast<uint32_t>(bytes.size()));
  }
  output += bytes;
}

// Does not recurse, since a document can be nested deeper than an executor thread's stack allows.
void JsonbValue::append_json(std::string& output) const {
  // The open containers, each with the index of its next member.
  std::vector<std::pair<JsonbValue, uint32_t>> stack;
  for (JsonbValue value = *this;;) {
    count_steps(value.kind == Kind::kContainer ? 1 : value.bytes.size() + 1);
    if (value.kind == Kind::kContainer) {
      output += value.is_object() ? '{' : '[';
      stack.emplace_back(value, 0);
    } else if (value.kind == Kind::kString) {
      append_json_string(value.bytes, output);
    } else if (value.kind == Kind::kNumeric) {
      append_stored_numeric(get_varlena_content(value.bytes.data()), output);
    } else {
      output += value.kind == Kind::kNull ? "null" : value.kind == Kind::kTrue ? "true" : "false";
    }
    if (output.size() >= size_t{1} << 30) {
      throw_error(sqlstate::kProgramLimitExceeded,
                  "string buffer exceeds maximum allowed length ({} bytes)", (size_t{1} << 30) - 1);
    }
    for (; !stack.empty() && stack.back().second == stack.back().first.get_size(); stack.pop_back())
      output += stack.back().first.is_object() ? '}' : ']';
    if (stack.empty()) return;
    auto& [container, index] = stack.back();
    if (index > 0) output += ", ";
    if (container.is_object()) {
      append_json_string(container.get_child(index).bytes, output);
      output += ": ";
    }
    value = container.get_child(index++ + (container.is_object() ? container.get_size() : 0));
  }
}

void append_jsonb_value(std::optional<JsonbValue> value, TypeId type_id, VectorBuilder& builder) {
  const bool is_text = type_id == TypeId::kText;
  if (!value || (is_text && value->kind == JsonbValue::Kind::kNull)) return builder.append_null();
  if (value->kind == (is_text ? JsonbValue::Kind::kString : JsonbValue::Kind::kContainer))
    return builder.append_string(value->bytes);
  std::string bytes;
  is_text ? value->append_json(bytes) : value->append_document(bytes);
  builder.append_string(bytes);
}

}  // namespace mpp
