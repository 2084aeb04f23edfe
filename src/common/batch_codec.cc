#include "common/batch_codec.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "common/decimal.h"
#include "common/integer_codec.h"
#include "common/prefetch.h"
#include "common/serialization.h"
#include "common/simd.h"
#include "common/string_copy.h"
#include "common/string_equality.h"

namespace mpp {
namespace {

// Bounds the memory that a small, malformed input can make the decoder allocate.
constexpr uint32_t kMaxEncodedRowCount = 1 << 26;
constexpr size_t kMaxPrefixLength = 64;
constexpr uint32_t kMinDeduplicatedRowCount = 16;
// The search for duplicate strings ends when it has found this many more than half the rows so far.
constexpr uint32_t kDistinctSampleCount = 48;
constexpr uint64_t kSlotsPerRow = 4;
constexpr size_t kPrefetchDistance = 24;
constexpr size_t kFixedCopyBytes = 48;
static_assert(std::max(kMaxPrefixLength, kFixedCopyBytes) <= kArrayPaddingBytes);

template <typename T>
using Words = std::array<int64_t, sizeof(T) / 8>;

struct VectorHeader {
  TypeId type_id;
  PhysicalType physical_type;
  Layout layout;
  uint8_t scale;
  bool has_nulls;
  bool has_display_scales;
};

template <typename T>
std::shared_ptr<T[]> decode_array(ByteReader& reader, size_t count) {
  std::shared_ptr<T[]> array = allocate_array<T>(count);
  decode_integers(reader, std::span(array.get(), count));
  return array;
}

// Encodes each 64-bit word of the values as an array of its own, so that the unused high words of
// 128-bit sums and intervals take no space.
template <typename T>
void encode_words(std::span<const T> values, std::string& output) {
  std::vector<int64_t> words(values.size());
  for (size_t word_index = 0; word_index < sizeof(T) / 8; ++word_index) {
    for (size_t index = 0; index < values.size(); ++index) {
      words[index] = std::bit_cast<Words<T>>(values[index])[word_index];
    }
    encode_integers<int64_t>(words, output);
  }
}

template <typename T>
std::shared_ptr<T[]> decode_words(ByteReader& reader, size_t count) {
  std::array<std::shared_ptr<int64_t[]>, sizeof(T) / 8> arrays;
  for (auto& array : arrays) array = decode_array<int64_t>(reader, count);
  std::shared_ptr<T[]> values = allocate_array<T>(count);
  for (size_t index = 0; index < count; ++index) {
    Words<T> words;
    for (size_t word_index = 0; word_index < words.size(); ++word_index) {
      words[word_index] = arrays[word_index][index];
    }
    values[index] = std::bit_cast<T>(words);
  }
  return values;
}

// Returns whether packing saves 2 to 7 bits of each byte, as it does for digits.
MPP_VECTORIZED bool has_small_alphabet(std::span<const uint8_t> bytes) {
  uint8_t min = UINT8_MAX;
  uint8_t max = 0;
  for (const uint8_t byte : bytes) {
    min = byte < min ? byte : min;
    max = byte > max ? byte : max;
  }
  return bytes.size() >= 128 && max > min && max - min < 64;
}

// Writes the common prefix, the lengths of the suffixes, and their bytes as integers.
void encode_strings(std::span<const std::string_view> strings, std::string& output) {
  std::string_view prefix = strings.empty() ? "" : strings[0].substr(0, kMaxPrefixLength);
  for (size_t index = 1; index < strings.size() && !prefix.empty(); ++index) {
    prefetch_string(strings[std::min(index + kPrefetchDistance, strings.size() - 1)]);
    if (has_prefix(strings[index], prefix)) continue;
    prefix = {prefix.begin(), std::ranges::mismatch(prefix, strings[index]).in1};
  }
  ByteWriter(output).write(static_cast<uint8_t>(prefix.size()));
  output += prefix;
  std::vector<uint32_t> lengths(strings.size());
  size_t byte_count = 0;
  for (size_t index = 0; index < strings.size(); ++index) {
    byte_count += lengths[index] = strings[index].size() - prefix.size();
  }
  encode_integers<uint32_t>(lengths, output);
  // The suffixes follow a flag that says whether they are packed.
  const size_t flag_offset = output.size();
  output.resize(flag_offset + 1 + byte_count);
  char* const begin = output.data() + flag_offset + 1;
  char* cursor = begin;
  for (size_t index = 0; index < strings.size(); ++index) {
    prefetch_string(strings[std::min(index + kPrefetchDistance, strings.size() - 1)]);
    cursor = copy_string_bytes({strings[index].data() + prefix.size(), lengths[index]}, cursor);
  }
  if (!has_small_alphabet({reinterpret_cast<const uint8_t*>(begin), byte_count})) return;
  const std::shared_ptr<uint8_t[]> suffixes = allocate_array<uint8_t>(byte_count);
  std::memcpy(suffixes.get(), begin, byte_count);
  output.resize(flag_offset + 1);
  output.back() = 1;
  encode_integers<uint8_t>({suffixes.get(), byte_count}, output);
}

Vector decode_strings(ByteReader& reader, uint32_t count) {
  const std::string_view prefix = reader.read_bytes(reader.read<uint8_t>());
  const std::shared_ptr<uint32_t[]> lengths = decode_array<uint32_t>(reader, count);
  const size_t byte_count = std::accumulate(lengths.get(), lengths.get() + count, size_t{0});
  reader.require(
      prefix.size() <= kMaxPrefixLength && byte_count / 8 <= reader.get_remaining_bytes().size(),
      "a string length is invalid");
  std::shared_ptr<uint8_t[]> unpacked_bytes;
  if (reader.read<uint8_t>() != 0) unpacked_bytes = decode_array<uint8_t>(reader, byte_count);
  const char* suffix = unpacked_bytes ? reinterpret_cast<const char*>(unpacked_bytes.get())
                                      : reader.read_bytes(byte_count).data();
  const std::shared_ptr<char[]> bytes = allocate_array<char>(byte_count + prefix.size() * count);
  if (prefix.empty()) std::copy_n(suffix, byte_count, bytes.get());
  Vector vector = make_flat_vector(TypeId::kText, count);
  char* cursor = bytes.get();
  // Copies of a fixed size need no call. They overrun into the next string, or the array's padding.
  std::array<char, kMaxPrefixLength> padded_prefix{};
  std::ranges::copy(prefix, padded_prefix.begin());
  const char* const suffix_end = suffix + byte_count;
  std::string_view* strings = vector.get_values<std::string_view>();
  for (const size_t length : std::span(lengths.get(), count)) {
    if (!prefix.empty()) {
      std::memcpy(cursor, padded_prefix.data(), padded_prefix.size());
      if (length <= kFixedCopyBytes && suffix_end - suffix >= ptrdiff_t{kFixedCopyBytes}) {
        std::memcpy(cursor + prefix.size(), suffix, kFixedCopyBytes);
      } else {
        copy_string_bytes({suffix, length}, cursor + prefix.size());
      }
    }
    *strings++ = {cursor, prefix.size() + length};
    cursor += prefix.size() + length;
    suffix += length;
  }
  vector.string_owner = bytes;
  return vector;
}

// Returns the flat string vector as a dictionary vector if at most half its rows are distinct.
Vector deduplicate_strings(const Vector& vector) {
  if (vector.row_count < kMinDeduplicatedRowCount) return vector;
  absl::flat_hash_map<std::string_view, uint32_t, absl::Hash<std::string_view>, ValueEquality>
      codes_by_text;
  std::optional<uint32_t> null_code;
  std::vector<uint32_t> entries;
  const std::shared_ptr<uint32_t[]> codes = allocate_array<uint32_t>(vector.row_count);
  const auto* strings = vector.get_values<std::string_view>();
  for (uint32_t index = 0; index < vector.row_count; ++index) {
    if (vector.nulls && vector.nulls[index] != 0) {
      codes[index] = *(null_code = null_code.value_or(entries.size()));
    } else {
      codes[index] = codes_by_text.try_emplace(strings[index], entries.size()).first->second;
    }
    if (codes[index] < entries.size()) continue;
    entries.push_back(index);
    if (entries.size() > std::min(vector.row_count / 2, kDistinctSampleCount + index / 2)) {
      return vector;
    }
  }
  return make_dictionary_vector(std::make_shared<Vector>(select_rows(vector, entries)), codes,
                                vector.row_count);
}

// Returns `vector` with only the entries that it refers to, or flat if most rows are distinct.
Vector shrink_dictionary(const Vector& vector) {
  if (vector.physical_type != PhysicalType::kString) return flatten_vector(vector);
  if (vector.dictionary->row_count <= vector.row_count / 8) return vector;
  // Codes that share a slot evict each other, which only repeats an entry.
  const uint32_t slot_count = std::bit_ceil(
      std::min<uint64_t>(vector.dictionary->row_count, kSlotsPerRow * vector.row_count + 1));
  const std::shared_ptr<uint32_t[]> slot_array = allocate_array<uint32_t>(slot_count);
  const std::shared_ptr<uint32_t[]> entry_array = allocate_array<uint32_t>(vector.row_count + 1);
  const std::shared_ptr<uint32_t[]> code_array = allocate_array<uint32_t>(vector.row_count);
  uint32_t* slots = slot_array.get();
  uint32_t* entries = entry_array.get();
  uint32_t* codes = code_array.get();
  std::fill_n(slots, slot_count, 0);
  entries[0] = vector.row_count > 0 ? vector.codes[0] : 0;
  uint32_t entry_count = 1;
  for (const uint32_t code : std::span(vector.codes.get(), vector.row_count)) {
    uint32_t& slot = slots[code & (slot_count - 1)];
    const uint32_t is_new = entries[slot] != code ? 1 : 0;
    entries[entry_count] = code;
    *codes++ = slot += (entry_count - slot) * is_new;
    entry_count += is_new;
  }
  if (entry_count > vector.row_count / 4 * 3) return deduplicate_strings(flatten_vector(vector));
  return make_dictionary_vector(
      std::make_shared<Vector>(select_rows(*vector.dictionary, {entries, entry_count})), code_array,
      vector.row_count);
}

Vector choose_layout(const Vector& vector) {
  if (vector.layout == Layout::kDictionary) return shrink_dictionary(vector);
  const bool has_flat_strings =
      vector.layout == Layout::kFlat && vector.physical_type == PhysicalType::kString;
  return has_flat_strings ? deduplicate_strings(vector) : vector;
}

void encode_vector(const Vector& vector, std::string& output) {
  ByteWriter writer(output);
  writer.write(VectorHeader{vector.type_id, vector.physical_type, vector.layout, vector.scale,
                            !!vector.nulls, !!vector.display_scales});
  if (vector.layout == Layout::kDictionary) {
    writer.write(vector.dictionary->row_count);
    encode_vector(*vector.dictionary, output);
    return encode_integers<uint32_t>({vector.codes.get(), vector.row_count}, output);
  }
  const uint32_t count = vector.layout == Layout::kConstant ? 1 : vector.row_count;
  visit_physical_type(vector.physical_type, [&]<typename T>() {
    if constexpr (std::is_same_v<T, int64_t>) {
      encode_integers<T>({vector.get_values<T>(), count}, output);
    } else if constexpr (std::is_same_v<T, std::string_view>) {
      encode_strings({vector.get_values<T>(), count}, output);
    } else {
      encode_words<T>({vector.get_values<T>(), count}, output);
    }
  });
  if (vector.nulls) encode_integers<uint8_t>({vector.nulls.get(), count}, output);
  if (vector.display_scales) encode_integers<uint8_t>({vector.display_scales.get(), count}, output);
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

MPP_VECTORIZED uint32_t find_max_code(std::span<const uint32_t> codes) {
  uint32_t max_code = 0;
  for (const uint32_t code : codes) max_code = code > max_code ? code : max_code;
  return max_code;
}

Vector decode_vector(ByteReader& reader, uint32_t row_count, bool must_be_flat) {
  const auto header = reader.read<VectorHeader>();
  reader.require(is_header_valid(header) && (!must_be_flat || header.layout == Layout::kFlat) &&
                     row_count <= kMaxEncodedRowCount,
                 "a vector header is invalid");
  if (header.layout == Layout::kDictionary) {
    const auto entry_count = reader.read<uint32_t>();
    auto dictionary = std::make_shared<Vector>(decode_vector(reader, entry_count, true));
    const std::shared_ptr<uint32_t[]> codes = decode_array<uint32_t>(reader, row_count);
    reader.require(row_count == 0 || find_max_code({codes.get(), row_count}) < entry_count,
                   "a dictionary code is out of range");
    return make_dictionary_vector(std::move(dictionary), codes, row_count);
  }
  const uint32_t count = header.layout == Layout::kConstant ? 1 : row_count;
  Vector vector = visit_physical_type(header.physical_type, [&]<typename T>() -> Vector {
    if constexpr (std::is_same_v<T, int64_t>) {
      Vector integers{.row_count = count, .values = decode_array<T>(reader, count)};
      integers.range = compute_range(integers).value_or(IntegerRange{});
      return integers;
    } else if constexpr (std::is_same_v<T, std::string_view>) {
      return decode_strings(reader, count);
    } else {
      return {.physical_type = header.physical_type, .values = decode_words<T>(reader, count)};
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
  for (const Vector& column : batch.columns) encode_vector(choose_layout(column), output);
  output.append(kIntegerCodecPaddingBytes, '\0');
}

Batch decode_next_batch(std::string_view& bytes) {
  ByteReader reader(
      bytes.substr(0, bytes.size() - std::min(bytes.size(), kIntegerCodecPaddingBytes)));
  const auto [row_count, column_count] = reader.read<std::pair<uint32_t, uint32_t>>();
  Batch batch{.row_count = row_count};
  for (uint32_t index = 0; index < column_count; ++index) {
    batch.columns.push_back(decode_vector(reader, row_count, false));
  }
  bytes = bytes.substr(bytes.size() - reader.get_remaining_bytes().size());
  return batch;
}

Batch decode_batch(std::string_view bytes) {
  Batch batch = decode_next_batch(bytes);
  ByteReader(bytes).require(bytes.empty(), "the batch has trailing bytes");
  return batch;
}

}  // namespace mpp
