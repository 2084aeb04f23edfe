#include "execution/load/array_elements.h"

#include <boost/endian/conversion.hpp>

#include <cstring>

#include "common/error.h"
#include "common/vector_builder.h"

namespace mpp {
namespace {

// The definition levels of an optional list of optional elements.
enum Level : int16_t { kNullList, kEmptyList, kNullElement, kElement };

// PostgreSQL's offsets include this header, which a kOpaque value lacks.
constexpr size_t kVarlenaHeaderBytes = 4;

template <typename T>
T load_value(std::string_view bytes, size_t offset) {
  T value;
  if (offset + sizeof value > bytes.size())
    throw Error(sqlstate::kDataCorrupted, "an array is shorter than its header says");
  std::memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

// Returns the text of a numeric in the disk format of PostgreSQL's numeric.c.
std::string format_numeric(std::string_view bytes) {
  const auto header = load_value<uint16_t>(bytes, 0);
  if ((header & 0xC000) == 0xC000) return header == 0xC000 ? "NaN" : "Infinity";
  const bool is_short = (header & 0x8000) != 0;
  const bool is_negative = (header & (is_short ? 0x2000 : 0x4000)) != 0;
  const int scale = is_short ? (header & 0x1F80) >> 7 : header & 0x3FFF;
  const int weight = is_short ? ((header & 0x7F) ^ 0x40) - 0x40 : load_value<int16_t>(bytes, 2);
  bytes.remove_prefix(is_short ? 2 : 4);
  const auto get_digit = [&](int index) {
    return index >= 0 && size_t{2} * index < bytes.size()
               ? load_value<int16_t>(bytes, size_t{2} * index)
               : 0;
  };
  std::string text = fmt::format("{}{}", is_negative ? "-" : "", weight < 0 ? 0 : get_digit(0));
  for (int index = 1; index <= weight; ++index) text += fmt::format("{:04}", get_digit(index));
  if (scale == 0) return text;
  const size_t length = text.size() + 1 + scale;
  text += '.';
  for (int index = weight + 1; text.size() < length; ++index)
    text += fmt::format("{:04}", get_digit(index));
  return text.substr(0, length);
}

// Returns the offset of the next element.
size_t append_element(std::string_view array, size_t offset, TypeId type_id,
                      VectorBuilder& output) {
  const auto append_integer = [&]<typename T>(T) {
    output.append_value(int64_t{load_value<T>(array, offset)});
    return offset + sizeof(T);
  };
  const auto append_float = [&]<typename T>(T) {
    output.append_value(double{load_value<T>(array, offset)});
    return offset + sizeof(T);
  };
  switch (type_id) {
    case TypeId::kBool:
      return append_integer(int8_t{});
    case TypeId::kInt16:
      return append_integer(int16_t{});
    case TypeId::kInt32:
    case TypeId::kDate:
      return append_integer(int32_t{});
    case TypeId::kFloat32:
      return append_float(float{});
    case TypeId::kFloat64:
      return append_float(double{});
    case TypeId::kUuid:
      output.append_value(static_cast<Int128>(
          boost::endian::big_to_native(load_value<UInt128>(array, offset)) ^ UInt128{1} << 127));
      return offset + sizeof(UInt128);
    case TypeId::kNumeric:
    case TypeId::kText:
    case TypeId::kOpaque: {
      // An array's elements have plain headers of four bytes.
      const size_t byte_count = load_value<uint32_t>(array, offset) >> 2;
      const std::string_view bytes =
          array.substr(offset + kVarlenaHeaderBytes, byte_count - kVarlenaHeaderBytes);
      output.append_string(type_id == TypeId::kNumeric ? format_numeric(bytes) : bytes);
      return offset + (byte_count + 3) / 4 * 4;
    }
    default:
      return append_integer(int64_t{});
  }
}

}  // namespace

Vector unnest_arrays(const Vector& arrays, const OutputColumn& column, ColumnValues& output) {
  // ArrayType has the dimension count, the data offset and the element type. The length, the lower
  // bound and the bitmap of the elements that are not NULL follow.
  constexpr size_t kLengthOffset = 12;
  constexpr size_t kBitmapOffset = 20;
  VectorBuilder elements(column.type_id == TypeId::kNumeric ? TypeId::kText : column.type_id);
  const auto append_level = [&](Level level, bool is_first) {
    output.definition_levels.push_back(level);
    output.repetition_levels.push_back(is_first ? 0 : 1);
  };
  for (uint32_t row = 0; row < arrays.row_count; ++row) {
    const bool is_null = arrays.nulls && arrays.nulls[row] != 0;
    const std::string_view array = is_null ? "" : arrays.get_values<std::string_view>()[row];
    if (is_null || load_value<int32_t>(array, 0) == 0) {
      append_level(is_null ? kNullList : kEmptyList, true);
      continue;
    }
    if (load_value<int32_t>(array, 0) != 1 || load_value<int32_t>(array, kLengthOffset + 4) != 1) {
      throw Error(sqlstate::kFeatureNotSupported,
                  fmt::format("column \"{}\" has an array with several dimensions or with explicit "
                              "bounds, which is no Parquet list",
                              column.name),
                  "", "Add the option ARRAYS text, or cast the column to text.");
    }
    const auto data_offset = load_value<uint32_t>(array, 4);
    size_t offset = data_offset != 0 ? data_offset - kVarlenaHeaderBytes : kBitmapOffset;
    for (uint32_t index = 0, count = load_value<uint32_t>(array, kLengthOffset); index < count;
         ++index) {
      const bool has_value =
          data_offset == 0 ||
          (load_value<uint8_t>(array, kBitmapOffset + index / 8) >> index % 8 & 1) != 0;
      append_level(has_value ? kElement : kNullElement, index == 0);
      if (has_value) offset = append_element(array, offset, column.type_id, elements);
    }
  }
  return flatten_vector(elements.finish());
}

}  // namespace mpp
