#include "common/integer_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <utility>
#include <vector>

#include "common/simd.h"
#include "common/vector.h"

namespace mpp {
namespace {

// A multiple of 8, so that every block starts at a byte boundary.
constexpr size_t kBlockValueCount = 32;
constexpr size_t kMinBlockCount = 4;
// A smaller divisor saves less transfer time than the divisions take.
constexpr uint64_t kMinDivisor = 16;

// An array starts with a tag. 0 to 64 is the bit width of its codes, which follow their base; a
// value is `base + code`. Headers are short, because a repartition sends many small batches.
// Followed by the arrays of the blocks' bases and bit widths, and by the blocks' codes.
constexpr uint8_t kBlockwiseTag = 0xFF;
// Followed by a base, a divisor and an array of quotients.
constexpr uint8_t kDividedTag = 0xFE;
// Followed by the first value, and by the array of each later value less the one before it.
constexpr uint8_t kGapsTag = 0xFD;
// These decide whether to try gaps. Random values, and long runs of equal ones, do better without.
constexpr size_t kSampledGapCount = 32;

// Zigzag and base-128 encoding, so that small magnitudes of either sign are short.
void write_varint(uint64_t value, std::string& output) {
  value = value << 1 ^ -(value >> 63);
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

uint64_t read_varint(ByteReader& reader) {
  uint64_t value = 0;
  for (uint32_t shift = 0;; shift += 7) {
    reader.require(shift < 64, "a variable-length integer is too long");
    const auto byte = reader.read<uint8_t>();
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return value >> 1 ^ -(value & 1);
  }
}

// Returns 0 to 56, or 64, so that one unaligned 64-bit load covers any code.
uint8_t get_code_width(uint64_t max_code) {
  const int bit_width = std::bit_width(max_code);
  return bit_width > 56 ? 64 : bit_width;
}

size_t get_packed_size(size_t count, size_t bit_width) { return (count * bit_width + 7) / 8; }

constexpr uint64_t kEveryByte = 0x0101010101010101;

// Concatenates the low `bit_width` bits of eight bytes, whose other bits are 0.
uint64_t compress_bytes(uint64_t bits, uint32_t bit_width) {
  constexpr uint64_t kEvenBytes = 0x00FF00FF00FF00FF;
  constexpr uint64_t kEvenPairs = 0x0000FFFF0000FFFF;
  bits = (bits & kEvenBytes) | (bits >> 8 & kEvenBytes) << bit_width;
  bits = (bits & kEvenPairs) | (bits >> 16 & kEvenPairs) << 2 * bit_width;
  return (bits & UINT32_MAX) | bits >> 32 << 4 * bit_width;
}

// The inverse of compress_bytes(). Ignores the bits above 8 * `bit_width`.
uint64_t expand_bytes(uint64_t bits, uint32_t bit_width) {
  const uint64_t quad_mask = (uint64_t{1} << 4 * bit_width) - 1;
  const uint64_t pair_masks = ((uint64_t{1} << 2 * bit_width) - 1) * 0x0000000100000001;
  const uint64_t byte_masks = ((uint64_t{1} << bit_width) - 1) * 0x0001000100010001;
  bits = (bits & quad_mask) | (bits >> 4 * bit_width & quad_mask) << 32;
  bits = (bits & pair_masks) | (bits >> 2 * bit_width & pair_masks) << 16;
  return (bits & byte_masks) | (bits >> bit_width & byte_masks) << 8;
}

// Eight codes fill a whole number of bytes, so a group's shifts are constants for each bit width,
// and no code waits for the one before it.
constexpr size_t kGroupValueCount = 8;
constexpr uint32_t kMaxGroupBitWidth = 32;

template <typename T, uint32_t kBitWidth>
void pack_groups(const T* values, size_t group_count, uint64_t base, char* output) {
  for (; group_count > 0; --group_count, values += kGroupValueCount, output += kBitWidth) {
    uint64_t words[(kBitWidth + 7) / 8] = {};
#pragma GCC unroll 8
    for (uint32_t index = 0; index < kGroupValueCount; ++index) {
      const uint64_t code = values[index] - base;
      const uint32_t offset = index * kBitWidth;
      words[offset / 64] |= code << offset % 64;
      if (offset % 64 + kBitWidth > 64) words[offset / 64 + 1] |= code >> (64 - offset % 64);
    }
    std::memcpy(output, words, sizeof words);
  }
}

template <typename T, uint32_t kBitWidth>
void unpack_groups(const char* __restrict input, size_t group_count, uint64_t base,
                   T* __restrict values) {
  for (; group_count > 0; --group_count, values += kGroupValueCount, input += kBitWidth) {
#pragma GCC unroll 8
    for (uint32_t index = 0; index < kGroupValueCount; ++index) {
      uint64_t bits = 0;
      std::memcpy(&bits, input + index * kBitWidth / 8, sizeof bits);
      values[index] =
          static_cast<T>(base + (bits >> index * kBitWidth % 8 & ((uint64_t{1} << kBitWidth) - 1)));
    }
  }
}

// Indexed by the bit width less 1.
template <typename T>
constexpr auto kGroupKernels = []<uint32_t... kIndexes>(
                                   std::integer_sequence<uint32_t, kIndexes...>) {
  return std::array{std::pair(&pack_groups<T, kIndexes + 1>, &unpack_groups<T, kIndexes + 1>)...};
}(std::make_integer_sequence<uint32_t, std::min<uint32_t>(kMaxGroupBitWidth, 8 * sizeof(T))>());

// Writes up to 8 bytes past the result, which is the end of the codes.
template <typename T>
MPP_VECTORIZED char* pack_codes(std::span<const T> values, uint64_t base, uint32_t bit_width,
                                char* output) {
  char* const end = output + get_packed_size(values.size(), bit_width);
  if (bit_width == 8 * sizeof(T)) {
    for (const T value : values) {
      const auto code = static_cast<T>(value - base);
      std::memcpy(output, &code, sizeof code);
      output += sizeof code;
    }
  } else if (bit_width > 0) {
    if constexpr (sizeof(T) == 1) {
      for (; values.size() >= 8; values = values.subspan(8), output += bit_width) {
        uint64_t bytes = 0;
        std::memcpy(&bytes, values.data(), sizeof bytes);
        bytes = compress_bytes(bytes - base * kEveryByte, bit_width);
        std::memcpy(output, &bytes, sizeof bytes);
      }
    }
    if (bit_width <= kGroupKernels<T>.size()) {
      const size_t group_count = values.size() / kGroupValueCount;
      kGroupKernels<T>[bit_width - 1].first(values.data(), group_count, base, output);
      values = values.subspan(group_count * kGroupValueCount);
      output += group_count * bit_width;
    }
    uint64_t bits = 0;
    uint32_t bit_count = 0;
    for (const T value : values) {
      bits |= (value - base) << bit_count;
      std::memcpy(output, &bits, sizeof bits);
      bit_count += bit_width;
      output += bit_count / 8;
      bits >>= bit_count & ~7U;
      bit_count %= 8;
    }
  }
  return end;
}

template <typename T>
MPP_VECTORIZED void unpack_codes(const char* input, uint64_t base, uint32_t bit_width,
                                 std::span<T> values) {
  if (bit_width == 0 || values.empty()) {
    std::ranges::fill(values, static_cast<T>(base));
    return;
  }
  if (bit_width == 8 * sizeof(T)) {
    std::memcpy(values.data(), input, values.size_bytes());
    for (T& value : values) value = static_cast<T>(base + value);
    return;
  }
  if constexpr (sizeof(T) == 1) {
    for (; bit_width < 8 && values.size() >= 8; values = values.subspan(8), input += bit_width) {
      uint64_t bytes = 0;
      std::memcpy(&bytes, input, sizeof bytes);
      bytes = expand_bytes(bytes, bit_width) + base * kEveryByte;
      std::memcpy(values.data(), &bytes, sizeof bytes);
    }
  }
  if (bit_width <= kGroupKernels<T>.size()) {
    const size_t group_count = values.size() / kGroupValueCount;
    kGroupKernels<T>[bit_width - 1].second(input, group_count, base, values.data());
    values = values.subspan(group_count * kGroupValueCount);
    input += group_count * bit_width;
  }
  const uint64_t mask = ~uint64_t{0} >> (64 - bit_width);
  size_t bit_offset = 0;
#pragma GCC unroll 4
  for (T& value : values) {
    uint64_t bits = 0;
    std::memcpy(&bits, input + bit_offset / 8, sizeof bits);
    value = static_cast<T>(base + (bits >> bit_offset % 8 & mask));
    bit_offset += bit_width;
  }
}

template <typename T>
void read_codes(ByteReader& reader, uint64_t base, uint32_t bit_width, std::span<T> values) {
  reader.require(bit_width <= 56 || bit_width == 64, "an integer width is invalid");
  const std::string_view bytes = reader.read_bytes(get_packed_size(values.size(), bit_width));
  unpack_codes(bytes.data(), base, bit_width, values);
}

template <typename T>
MPP_VECTORIZED std::pair<T, T> find_bounds(std::span<const T> values) {
  T min = values.empty() ? 0 : values[0];
  T max = min;
  for (const T value : values) {
    min = value < min ? value : min;
    max = value > max ? value : max;
  }
  return {min, max};
}

template <typename T>
std::span<T> get_block(std::span<T> values, size_t block_index) {
  const size_t offset = block_index * kBlockValueCount;
  return values.subspan(offset, std::min(kBlockValueCount, values.size() - offset));
}

// Returns 1 unless the distances from `min` have a common divisor of at least kMinDivisor.
uint64_t find_divisor(std::span<const int64_t> values, uint64_t min, uint64_t max_distance) {
  uint64_t divisor = max_distance;
  for (size_t index = 0; index < values.size() && divisor >= kMinDivisor; ++index) {
    const uint64_t remainder = (values[index] - min) % divisor;
    if (remainder != 0) divisor = std::gcd(divisor, remainder);
  }
  return divisor >= kMinDivisor ? divisor : 1;
}

template <typename Function>
void append_packed_bytes(size_t byte_count, std::string& output, Function write_bytes) {
  const size_t offset = output.size();
  output.resize(offset + byte_count + sizeof(uint64_t));
  write_bytes(output.data() + offset);
  output.resize(offset + byte_count);
}

template <typename T>
void encode_uniform(std::span<const T> values, std::pair<T, T> bounds, std::string& output) {
  const auto base = static_cast<uint64_t>(bounds.first);
  const uint8_t bit_width = get_code_width(bounds.second - base);
  ByteWriter(output).write(bit_width);
  write_varint(base, output);
  append_packed_bytes(get_packed_size(values.size(), bit_width), output,
                      [&](char* bytes) { pack_codes(values, base, bit_width, bytes); });
}

template <typename T>
void decode_uniform(ByteReader& reader, std::span<T> values) {
  const auto bit_width = reader.read<uint8_t>();
  read_codes(reader, read_varint(reader), bit_width, values);
}

// Blocks are smaller for values that are nearly sorted or have rare outliers. Returns false, and
// appends nothing, unless they save a bit per value.
bool encode_blockwise(std::span<const int64_t> values, uint32_t uniform_width,
                      std::string& output) {
  const size_t block_count = (values.size() + kBlockValueCount - 1) / kBlockValueCount;
  if (block_count < kMinBlockCount || uniform_width < 4) return false;
  std::vector<int64_t> bases(block_count);
  std::vector<int64_t> widths(block_count);
  size_t byte_count = 0;
  for (size_t index = 0; index < block_count; ++index) {
    const auto [min, max] = find_bounds(get_block(values, index));
    bases[index] = min;
    widths[index] = get_code_width(static_cast<uint64_t>(max) - min);
    byte_count += get_packed_size(get_block(values, index).size(), widths[index]);
  }
  if (byte_count + get_packed_size(block_count, uniform_width + 6) >
      get_packed_size(values.size(), uniform_width - 1)) {
    return false;
  }
  ByteWriter(output).write(kBlockwiseTag);
  encode_uniform<int64_t>(bases, find_bounds<int64_t>(bases), output);
  encode_uniform<int64_t>(widths, find_bounds<int64_t>(widths), output);
  append_packed_bytes(byte_count, output, [&](char* bytes) {
    for (size_t index = 0; index < block_count; ++index) {
      bytes = pack_codes(get_block(values, index), bases[index], widths[index], bytes);
    }
  });
  return true;
}

void encode_undivided(std::span<const int64_t> values, std::pair<int64_t, int64_t> bounds,
                      std::string& output) {
  const uint8_t bit_width = get_code_width(static_cast<uint64_t>(bounds.second) - bounds.first);
  if (!encode_blockwise(values, bit_width, output)) encode_uniform(values, bounds, output);
}

void encode_without_gaps(std::span<const int64_t> values, std::pair<int64_t, int64_t> bounds,
                         std::string& output) {
  const auto min = static_cast<uint64_t>(bounds.first);
  const uint64_t divisor =
      values.size() < kBlockValueCount ? 1 : find_divisor(values, min, bounds.second - min);
  if (divisor == 1) return encode_undivided(values, bounds, output);
  std::vector<int64_t> quotients(values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    quotients[index] = static_cast<int64_t>((values[index] - min) / divisor);
  }
  ByteWriter(output).write(kDividedTag);
  write_varint(min, output);
  write_varint(divisor, output);
  encode_undivided(quotients, {0, static_cast<int64_t>((bounds.second - min) / divisor)}, output);
}

// Precondition: there are more than kSampledGapCount values.
bool is_mostly_ascending(std::span<const int64_t> values) {
  const size_t stride = (values.size() - 1) / kSampledGapCount;
  size_t ascent_count = 0;
  size_t descent_count = 0;
  for (size_t index = 0; index < kSampledGapCount * stride; index += stride) {
    ascent_count += values[index + 1] > values[index] ? 1 : 0;
    descent_count += values[index + 1] < values[index] ? 1 : 0;
  }
  return ascent_count >= kSampledGapCount / 4 && 2 * descent_count <= ascent_count;
}

// Returns the number of descents.
MPP_VECTORIZED size_t compute_gaps(std::span<const int64_t> values, int64_t* __restrict gaps) {
  size_t descent_count = 0;
  for (size_t index = 0; index + 1 < values.size(); ++index) {
    gaps[index] = static_cast<int64_t>(static_cast<uint64_t>(values[index + 1]) - values[index]);
    descent_count += values[index + 1] < values[index] ? 1 : 0;
  }
  return descent_count;
}

// Returns false, and appends nothing, unless the values mostly ascend and their gaps are shorter.
bool encode_gaps(std::span<const int64_t> values, uint32_t uniform_width, std::string& output) {
  if (values.size() < 2 * kSampledGapCount || uniform_width < 4 || !is_mostly_ascending(values)) {
    return false;
  }
  const std::shared_ptr<int64_t[]> gap_array = allocate_array<int64_t>(values.size() - 1);
  // Random values pass the sample in 1 of 40 arrays.
  if (3 * compute_gaps(values, gap_array.get()) > values.size()) return false;
  const std::span<const int64_t> gaps(gap_array.get(), values.size() - 1);
  const size_t offset = output.size();
  ByteWriter(output).write(kGapsTag);
  write_varint(values[0], output);
  encode_without_gaps(gaps, find_bounds(gaps), output);
  if (output.size() - offset < get_packed_size(values.size(), uniform_width - 1)) return true;
  output.resize(offset);
  return false;
}

void encode_wide_integers(std::span<const int64_t> values, std::string& output) {
  const auto bounds = find_bounds(values);
  const uint8_t bit_width = get_code_width(static_cast<uint64_t>(bounds.second) - bounds.first);
  if (!encode_gaps(values, bit_width, output)) encode_without_gaps(values, bounds, output);
}

// Returns whether the next byte is `tag`, and consumes it if so.
bool read_tag(ByteReader& reader, uint8_t tag) {
  return reader.get_remaining_bytes().starts_with(static_cast<char>(tag)) &&
         reader.read<uint8_t>() == tag;
}

void decode_undivided(ByteReader& reader, std::span<int64_t> values) {
  if (!read_tag(reader, kBlockwiseTag)) return decode_uniform(reader, values);
  const size_t block_count = (values.size() + kBlockValueCount - 1) / kBlockValueCount;
  std::vector<int64_t> bases(block_count);
  std::vector<uint8_t> widths(block_count);
  decode_uniform<int64_t>(reader, bases);
  decode_uniform<uint8_t>(reader, widths);
  for (size_t index = 0; index < block_count; ++index) {
    read_codes(reader, bases[index], widths[index], get_block(values, index));
  }
}

void decode_without_gaps(ByteReader& reader, std::span<int64_t> values) {
  if (!read_tag(reader, kDividedTag)) return decode_undivided(reader, values);
  const uint64_t base = read_varint(reader);
  const uint64_t divisor = read_varint(reader);
  decode_undivided(reader, values);
  for (int64_t& value : values) value = static_cast<int64_t>(base + value * divisor);
}

void decode_wide_integers(ByteReader& reader, std::span<int64_t> values) {
  if (values.empty() || !read_tag(reader, kGapsTag)) return decode_without_gaps(reader, values);
  values[0] = static_cast<int64_t>(read_varint(reader));
  decode_without_gaps(reader, values.subspan(1));
  uint64_t sum = 0;
  for (int64_t& value : values) value = static_cast<int64_t>(sum += value);
}

}  // namespace

template <typename T>
void encode_integers(std::span<const T> values, std::string& output) {
  if constexpr (std::is_same_v<T, int64_t>) {
    encode_wide_integers(values, output);
  } else {
    encode_uniform(values, find_bounds(values), output);
  }
}

template <typename T>
void decode_integers(ByteReader& reader, std::span<T> values) {
  if constexpr (std::is_same_v<T, int64_t>) {
    decode_wide_integers(reader, values);
  } else {
    decode_uniform(reader, values);
  }
}

template void encode_integers(std::span<const int64_t>, std::string&);
template void encode_integers(std::span<const uint32_t>, std::string&);
template void encode_integers(std::span<const uint8_t>, std::string&);
template void decode_integers(ByteReader&, std::span<int64_t>);
template void decode_integers(ByteReader&, std::span<uint32_t>);
template void decode_integers(ByteReader&, std::span<uint8_t>);

}  // namespace mpp
