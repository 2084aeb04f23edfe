#include "common/batch_codec.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/decimal.h"
#include "common/serialization.h"
#include "common/simd.h"

namespace mpp {
namespace {

// Bounds the memory that a small, malformed input can make the decoder allocate.
constexpr uint32_t kMaxEncodedRowCount = 1 << 26;

struct VectorHeader {
  TypeId type_id;
  PhysicalType physical_type;
  Layout layout;
  uint8_t scale;
  bool has_nulls;
  bool has_display_scales;
};

// Followed by `value - min` of each value, in `byte_width` bytes.
struct IntegerHeader {
  int64_t min;
  uint8_t byte_width;
};

template <typename Function>
void visit_byte_width(uint8_t byte_width, Function function) {
  if (byte_width == 1) function(uint8_t{});
  if (byte_width == 2) function(uint16_t{});
  if (byte_width == 4) function(uint32_t{});
  if (byte_width == 8) function(uint64_t{});
}

MPP_VECTORIZED void narrow_integers(const int64_t* values, size_t count, IntegerHeader header,
                                    char* __restrict output) {
  visit_byte_width(header.byte_width, [&]<typename T>(T) {
    for (size_t index = 0; index < count; ++index) {
      const auto offset = static_cast<T>(static_cast<uint64_t>(values[index]) - header.min);
      std::memcpy(output + index * sizeof(T), &offset, sizeof(T));
    }
  });
}

MPP_VECTORIZED void widen_integers(const char* input, size_t count, IntegerHeader header,
                                   int64_t* __restrict values) {
  if (header.byte_width == 0) std::fill_n(values, count, header.min);
  visit_byte_width(header.byte_width, [&]<typename T>(T) {
    for (size_t index = 0; index < count; ++index) {
      T offset;
      std::memcpy(&offset, input + index * sizeof(T), sizeof(T));
      values[index] = static_cast<int64_t>(static_cast<uint64_t>(header.min) + offset);
    }
  });
}

void encode_integers(const int64_t* values, uint32_t count, std::string& output) {
  const Vector view{.row_count = count,
                    .values = {std::shared_ptr<void>(), const_cast<int64_t*>(values)}};
  const IntegerRange range = compute_range(view).value_or(IntegerRange{});
  const uint64_t span = static_cast<uint64_t>(range.max) - range.min;
  const uint8_t byte_width = span == 0 ? 0 : std::bit_ceil((std::bit_width(span) + 7U) / 8);
  const IntegerHeader header{range.min, byte_width};
  ByteWriter(output).write(header);
  const size_t offset = output.size();
  output.resize(offset + size_t{count} * byte_width);
  narrow_integers(values, count, header, output.data() + offset);
}

Vector decode_integers(ByteReader& reader, uint32_t count) {
  const auto header = reader.read<IntegerHeader>();
  reader.require(header.byte_width <= 8 && std::popcount(header.byte_width) <= 1,
                 "an integer width is invalid");
  const std::string_view bytes = reader.read_bytes(size_t{count} * header.byte_width);
  Vector vector = make_flat_vector(TypeId::kInt64, count);
  widen_integers(bytes.data(), count, header, vector.get_values<int64_t>());
  vector.range = compute_range(vector).value_or(IntegerRange{});
  return vector;
}

template <typename T>
std::shared_ptr<T[]> decode_array(ByteReader& reader, size_t count) {
  const std::string_view bytes = reader.read_bytes(count * sizeof(T));
  std::shared_ptr<T[]> array = allocate_array<T>(count);
  std::ranges::copy(bytes, reinterpret_cast<char*>(array.get()));
  return array;
}

void encode_strings(std::span<const std::string_view> strings, std::string& output) {
  std::vector<int64_t> lengths(strings.size());
  size_t byte_count = 0;
  for (size_t index = 0; index < strings.size(); ++index) {
    byte_count += lengths[index] = static_cast<int64_t>(strings[index].size());
  }
  encode_integers(lengths.data(), lengths.size(), output);
  output.resize(output.size() + byte_count);
  char* cursor = output.data() + output.size() - byte_count;
  for (const std::string_view text : strings) cursor = std::ranges::copy(text, cursor).out;
}

Vector decode_strings(ByteReader& reader, uint32_t count) {
  const Vector length_vector = decode_integers(reader, count);
  reader.require(length_vector.range->min >= 0 && length_vector.range->max <= INT32_MAX,
                 "a string length is invalid");
  const std::span lengths(length_vector.get_values<int64_t>(), count);
  size_t byte_count = 0;
  for (const int64_t length : lengths) byte_count += length;
  const std::shared_ptr<char[]> bytes = decode_array<char>(reader, byte_count);
  Vector vector = make_flat_vector(TypeId::kText, count);
  const char* cursor = bytes.get();
  for (uint32_t index = 0; index < count; cursor += lengths[index++]) {
    vector.get_values<std::string_view>()[index] = {cursor, static_cast<size_t>(lengths[index])};
  }
  vector.string_owner = bytes;
  return vector;
}

// Returns `vector` with only the entries that it refers to, or flat if a dictionary does not pay.
Vector shrink_dictionary(const Vector& vector) {
  if (vector.physical_type != PhysicalType::kString) return flatten_vector(vector);
  if (vector.dictionary->row_count <= vector.row_count / 8) return vector;
  absl::flat_hash_map<uint32_t, uint32_t> new_codes;
  std::vector<uint32_t> entries;
  const std::shared_ptr<uint32_t[]> codes = allocate_array<uint32_t>(vector.row_count);
  for (uint32_t index = 0; index < vector.row_count; ++index) {
    const auto [entry, is_new] = new_codes.try_emplace(vector.codes[index], entries.size());
    if (is_new) entries.push_back(vector.codes[index]);
    if (entries.size() > vector.row_count / 2) return flatten_vector(vector);
    codes[index] = entry->second;
  }
  return make_dictionary_vector(std::make_shared<Vector>(select_rows(*vector.dictionary, entries)),
                                codes, vector.row_count);
}

void encode_vector(const Vector& input, std::string& output) {
  const Vector vector = input.layout == Layout::kDictionary ? shrink_dictionary(input) : input;
  ByteWriter writer(output);
  writer.write(VectorHeader{vector.type_id, vector.physical_type, vector.layout, vector.scale,
                            !!vector.nulls, !!vector.display_scales});
  if (vector.layout == Layout::kDictionary) {
    writer.write(vector.dictionary->row_count);
    encode_vector(*vector.dictionary, output);
    const std::vector<int64_t> codes(vector.codes.get(), vector.codes.get() + vector.row_count);
    return encode_integers(codes.data(), vector.row_count, output);
  }
  const uint32_t count = vector.layout == Layout::kConstant ? 1 : vector.row_count;
  visit_physical_type(vector.physical_type, [&]<typename T>() {
    if constexpr (std::is_same_v<T, int64_t>) {
      encode_integers(vector.get_values<T>(), count, output);
    } else if constexpr (std::is_same_v<T, std::string_view>) {
      encode_strings({vector.get_values<T>(), count}, output);
    } else {
      writer.write_bytes(vector.values.get(), count * sizeof(T));
    }
  });
  if (vector.nulls) writer.write_bytes(vector.nulls.get(), count);
  if (vector.display_scales) writer.write_bytes(vector.display_scales.get(), count);
}

bool is_header_valid(const VectorHeader& header) {
  if (header.type_id > TypeId::kOpaque || header.layout > Layout::kDictionary) return false;
  if (header.type_id != TypeId::kNumeric) {
    return header.physical_type == get_physical_type(header.type_id) && header.scale == 0 &&
           !header.has_display_scales;
  }
  if (header.physical_type == PhysicalType::kString) return !header.has_display_scales;
  return header.physical_type <= PhysicalType::kInt128 && header.scale <= kMaxDecimalDigits;
}

Vector decode_vector(ByteReader& reader, uint32_t row_count, bool must_be_flat) {
  const auto header = reader.read<VectorHeader>();
  reader.require(is_header_valid(header) && (!must_be_flat || header.layout == Layout::kFlat) &&
                     row_count <= kMaxEncodedRowCount,
                 "a vector header is invalid");
  if (header.layout == Layout::kDictionary) {
    const auto entry_count = reader.read<uint32_t>();
    auto dictionary = std::make_shared<Vector>(decode_vector(reader, entry_count, true));
    const Vector wide_codes = decode_integers(reader, row_count);
    reader.require(
        row_count == 0 || (wide_codes.range->min >= 0 && wide_codes.range->max < entry_count),
        "a dictionary code is out of range");
    const std::shared_ptr<uint32_t[]> codes = allocate_array<uint32_t>(row_count);
    std::copy_n(wide_codes.get_values<int64_t>(), row_count, codes.get());
    return make_dictionary_vector(std::move(dictionary), codes, row_count);
  }
  const uint32_t count = header.layout == Layout::kConstant ? 1 : row_count;
  Vector vector = visit_physical_type(header.physical_type, [&]<typename T>() -> Vector {
    if constexpr (std::is_same_v<T, int64_t>) {
      return decode_integers(reader, count);
    } else if constexpr (std::is_same_v<T, std::string_view>) {
      return decode_strings(reader, count);
    } else {
      return {.physical_type = header.physical_type, .values = decode_array<T>(reader, count)};
    }
  });
  vector.type_id = header.type_id;
  vector.layout = header.layout;
  vector.scale = header.physical_type == PhysicalType::kString ? 0 : header.scale;
  vector.row_count = row_count;
  if (header.has_nulls) {
    vector.nulls = decode_array<uint8_t>(reader, count);
    for (uint8_t& flag : std::span(vector.nulls.get(), count)) flag = flag != 0;
  }
  if (header.has_display_scales) {
    vector.display_scales = decode_array<uint8_t>(reader, count);
    for (uint8_t& scale : std::span(vector.display_scales.get(), count)) {
      scale = std::min(scale, header.scale);
    }
  }
  return vector;
}

}  // namespace

void encode_batch(const Batch& batch, std::string& output) {
  ByteWriter(output).write(std::pair(batch.row_count, static_cast<uint32_t>(batch.columns.size())));
  for (const Vector& column : batch.columns) encode_vector(column, output);
}

Batch decode_batch(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto [row_count, column_count] = reader.read<std::pair<uint32_t, uint32_t>>();
  Batch batch{.row_count = row_count};
  for (uint32_t index = 0; index < column_count; ++index) {
    batch.columns.push_back(decode_vector(reader, row_count, false));
  }
  reader.require(reader.get_remaining_bytes().empty(), "the batch has trailing bytes");
  return batch;
}

}  // namespace mpp
