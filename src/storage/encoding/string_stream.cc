#include <algorithm>
#include <bit>
#include <charconv>

#include "common/simd.h"
#include "common/string_copy.h"
#include "common/string_equality.h"
#include "storage/encoding/integer_stream.h"
#include "storage/encoding/symbol_table.h"
#include "storage/encoding/value_streams.h"

namespace mpp {
namespace {

// Values are part of the segment format.
enum class StringEncoding : uint8_t { kPlain, kPrefixAndNumber, kSymbols };

constexpr uint32_t kMaxDigitCount = 18;
constexpr uint32_t kMaxPrefixLength = 255;
constexpr size_t kShortPrefixLength = 16;

bool is_digit(char character) { return character >= '0' && character <= '9'; }

// These two convert between a number below 10^8 and its 8 digits, as the bytes 0 to 9 of a
// little-endian word. Each step splits or joins all groups of digits at once.
constexpr uint64_t kZeroCharacters = 0x3030303030303030;
constexpr uint64_t kWordNumberLimit = 100'000'000;

uint64_t split_digits(uint32_t number) {
  const uint64_t fours = number / 10'000 | uint64_t{number % 10'000} << 32;
  const uint64_t high_pairs = fours * 10'486 >> 20 & 0x0000007F0000007F;
  const uint64_t pairs = high_pairs | (fours - high_pairs * 100) << 16;
  const uint64_t tens = pairs * 103 >> 10 & 0x000F000F000F000F;
  return tens | (pairs - tens * 10) << 8;
}

uint64_t join_digits(uint64_t digits) {
  const uint64_t pairs = (digits * 10 + (digits >> 8)) & 0x00FF00FF00FF00FF;
  const uint64_t fours = (pairs * 100 + (pairs >> 16)) & 0x0000FFFF0000FFFF;
  return (fours * 10'000 + (fours >> 32)) & 0xFFFFFFFF;
}

// Returns the last 8 bytes of `text`, with zeros before a shorter one.
uint64_t load_last_word(std::string_view text) {
  const auto load = [&]<typename Word>(Word word, size_t offset) -> uint64_t {
    std::memcpy(&word, text.data() + offset, sizeof word);
    return word;
  };
  if (text.size() >= 8) return load(uint64_t{}, text.size() - 8);
  if (text.size() >= 4) {
    return load(uint32_t{}, 0) << 8 * (8 - text.size()) | load(uint32_t{}, text.size() - 4) << 32;
  }
  uint64_t word = 0;
  for (const uint8_t byte : text) word = word >> 8 | uint64_t{byte} << 56;
  return word;
}

// Returns the number in the last `digit_count` bytes of `text`, or -1 if one is no digit.
// Precondition: `digit_count` is from 1 to kMaxDigitCount.
int64_t parse_suffix(std::string_view text, size_t digit_count) {
  uint64_t number = 0;
  for (uint64_t factor = 1;; factor *= kWordNumberLimit) {
    const size_t word_digit_count = std::min<size_t>(digit_count, 8);
    const uint64_t mask = ~uint64_t{0} << 8 * (8 - word_digit_count);
    const uint64_t digits = (load_last_word(text) ^ kZeroCharacters) & mask;
    if (((digits | (digits + 0x0606060606060606)) & 0xF0F0F0F0F0F0F0F0) != 0) return -1;
    number += join_digits(digits) * factor;
    if (digit_count == word_digit_count) return static_cast<int64_t>(number);
    digit_count -= word_digit_count;
    text.remove_suffix(word_digit_count);
  }
}

// Every string must be `prefix` followed by a number, zero-padded to `min_digit_count` digits.
bool try_parse_numbers(std::span<const std::string_view> values, std::string_view prefix,
                       size_t min_digit_count, int64_t* numbers) {
  for (const std::string_view value : values) {
    if (!has_prefix(value, prefix)) return false;
    const size_t digit_count = value.size() - prefix.size();
    if (digit_count == 0 || digit_count > kMaxDigitCount ||
        ((digit_count > min_digit_count) & (value[prefix.size()] == '0'))) {
      return false;
    }
    *numbers = parse_suffix(value, digit_count);
    if (*numbers++ < 0) return false;
  }
  return true;
}

bool try_encode_numbers(std::span<const std::string_view> values, std::string& output) {
  if (values.size() < 2) return false;
  std::string_view prefix = std::ranges::min(values, {}, &std::string_view::size);
  const size_t max_length = std::ranges::max(values, {}, &std::string_view::size).size();
  size_t min_digit_count = 0;
  while (!prefix.empty() && is_digit(prefix.back()) &&
         max_length - prefix.size() < kMaxDigitCount) {
    prefix.remove_suffix(1);
    ++min_digit_count;
  }
  int64_t numbers[kRowGroupRowCount];
  if (min_digit_count == 0 || prefix.size() > kMaxPrefixLength ||
      !try_parse_numbers(values, prefix, min_digit_count, numbers)) {
    return false;
  }
  output.push_back(static_cast<char>(StringEncoding::kPrefixAndNumber));
  write_varint(min_digit_count, output);
  write_varint(prefix.size(), output);
  output += prefix;
  encode_integers_with_bounds({numbers, values.size()}, output);
  return true;
}

MPP_VECTORIZED void split_all_digits(std::span<int64_t> numbers) {
  for (int64_t& number : numbers) number = static_cast<int64_t>(split_digits(number));
}

// Preconditions: `numbers` are below kWordNumberLimit, `min_digit_count` is positive, and the
// prefix and the zeros before the last 8 digits have at most kShortPrefixLength bytes.
void format_short_numbers(std::span<int64_t> numbers, std::string_view prefix,
                          size_t min_digit_count, char* text, std::string_view* values) {
  char padded_prefix[kShortPrefixLength];
  std::ranges::fill(padded_prefix, '0');
  prefix.copy(padded_prefix, kShortPrefixLength);
  const size_t word_digit_count = std::min<size_t>(min_digit_count, 8);
  const size_t word_offset = prefix.size() + min_digit_count - word_digit_count;
  const uint64_t first_padding_bit = uint64_t{1} << 8 * (8 - word_digit_count);
  split_all_digits(numbers);
  for (const uint64_t digits : numbers) {
    const int zero_count = std::countr_zero(digits | first_padding_bit) / 8;
    const uint64_t characters = (digits | kZeroCharacters) >> 8 * zero_count;
    std::memcpy(text, padded_prefix, kShortPrefixLength);
    std::memcpy(text + word_offset, &characters, sizeof characters);
    const size_t length = word_offset + 8 - zero_count;
    *values++ = {text, length};
    text += length;
  }
}

struct NumberFormat {
  size_t min_digit_count;
  std::string_view prefix;
};

NumberFormat read_number_format(CompactReader& reader) {
  const size_t min_digit_count = reader.read_count(kMaxDigitCount);
  return {min_digit_count, reader.read_bytes(reader.read_count(kMaxPrefixLength))};
}

void remove_unequal_numbers(CompactReader& reader, uint32_t value_count,
                            std::span<const std::string_view> keys, RowSelection& selection) {
  const auto [min_digit_count, prefix] = read_number_format(reader);
  const IntegerStream stream(reader, value_count);
  std::vector<int64_t> numbers;
  for (const std::string_view& key : keys) {
    if (int64_t number = 0; try_parse_numbers({&key, 1}, prefix, min_digit_count, &number)) {
      numbers.push_back(number);
    }
  }
  const IntegerPredicate predicate = IntegerPredicate::from_values(numbers);
  const Match match = predicate.match_range(stream.get_bounds());
  if (match == Match::kNone) selection.clear();
  if (match == Match::kSome) stream.filter(predicate, selection);
}

void decode_numbers(CompactReader& reader, uint32_t value_count, const RowSelection& selection,
                    std::string_view* values, StringArena& arena) {
  const auto [min_digit_count, prefix] = read_number_format(reader);
  int64_t numbers[kRowGroupRowCount + kOutputPaddingCount];
  const IntegerStream stream(reader, value_count);
  stream.decode(selection, numbers);
  constexpr size_t kMaxNumberLength = 20;
  char* text = arena.allocate((prefix.size() + kMaxNumberLength) * selection.get_row_count());
  if (min_digit_count > 0 &&
      prefix.size() + std::max<size_t>(min_digit_count, 8) <= kShortPrefixLength + 8 &&
      stream.get_bounds().min >= 0 && stream.get_bounds().max < int64_t{kWordNumberLimit}) {
    return format_short_numbers({numbers, selection.get_row_count()}, prefix, min_digit_count, text,
                                values);
  }
  // The digits follow a run of zeros, so that one fixed-size copy also writes their padding.
  char digits[3 * kMaxNumberLength];
  std::ranges::fill(digits, '0');
  char* const first_digit = digits + kMaxNumberLength;
  for (uint32_t index = 0; index < selection.get_row_count(); ++index) {
    char* const output = copy_string_bytes(prefix, text);
    const char* end = std::to_chars(first_digit, std::end(digits), numbers[index]).ptr;
    const size_t digit_count = std::max<size_t>(end - first_digit, min_digit_count);
    std::memcpy(output, end - digit_count, kMaxNumberLength);
    values[index] = {text, prefix.size() + digit_count};
    text += prefix.size() + digit_count;
  }
}

// Writes the end offset of each string, then the concatenated strings.
void write_concatenation(std::span<const std::string_view> values, std::string& output) {
  int64_t end_offsets[kRowGroupRowCount];
  int64_t end_offset = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    end_offsets[index] = end_offset += static_cast<int64_t>(values[index].size());
  }
  encode_integers_with_bounds({end_offsets, values.size()}, output);
  for (const std::string_view value : values) output += value;
}

void read_concatenation(CompactReader& reader, uint32_t value_count, const RowSelection& selection,
                        std::string_view* values) {
  const IntegerStream end_offsets(reader, value_count);
  reader.require(end_offsets.get_bounds().min >= 0, "a string offset is negative");
  const char* bytes = reader.read_bytes(end_offsets.get_bounds().max).data();
  const auto get_string = [bytes](int64_t begin, int64_t end) {
    return std::string_view(bytes + begin, std::max<int64_t>(0, end - begin));
  };
  const auto get_begin = [&](uint32_t row) { return row > 0 ? end_offsets.get_value(row - 1) : 0; };
  if (selection.is_sparse(5)) {
    for (const uint32_t row : selection.get_row_indexes()) {
      *values++ = get_string(get_begin(row), end_offsets.get_value(row));
    }
    return;
  }
  const uint32_t first_row = selection.get_begin_word() * 64;
  RowSelection all_rows;
  all_rows.select_range(selection.get_begin_word(),
                        std::min(value_count, selection.get_end_word() * 64));
  int64_t offsets[1 + kRowGroupRowCount + kOutputPaddingCount];
  offsets[0] = get_begin(first_row);
  end_offsets.decode(all_rows, offsets + 1);
  for (const uint32_t row : selection.get_row_indexes()) {
    *values++ = get_string(offsets[row - first_row], offsets[row - first_row + 1]);
  }
}

// Plain strings are read without a copy, so compression must save 30%, and repay its training.
bool try_encode_symbols(std::span<const std::string_view> values, std::string& output) {
  constexpr size_t kMinByteCount = size_t{64} << 10;
  constexpr double kMaxRatio = 0.7;
  size_t byte_count = 0;
  for (const std::string_view value : values) byte_count += value.size();
  if (byte_count < kMinByteCount) return false;
  const SymbolCompressor compressor(values);
  if (compressor.get_estimated_ratio() > kMaxRatio) return false;
  const auto buffer = std::make_unique_for_overwrite<char[]>(2 * byte_count);
  std::vector<std::string_view> compressed_values;
  compressed_values.reserve(values.size());
  char* end = buffer.get();
  for (const std::string_view value : values) {
    const char* begin = end;
    end = compressor.compress(value, end);
    compressed_values.emplace_back(begin, end);
  }
  if (static_cast<double>(end - buffer.get()) > kMaxRatio * byte_count) return false;
  output.push_back(static_cast<char>(StringEncoding::kSymbols));
  compressor.write_table(output);
  write_concatenation(compressed_values, output);
  return true;
}

void decode_symbols(CompactReader& reader, uint32_t value_count, const RowSelection& selection,
                    std::string_view* values, StringArena& arena) {
  const SymbolDecompressor decompressor(reader);
  read_concatenation(reader, value_count, selection, values);
  decompressor.decompress({values, selection.get_row_count()}, arena);
}

void remove_unequal_symbols(CompactReader& reader, uint32_t value_count,
                            std::span<const std::string_view> keys, RowSelection& selection) {
  const SymbolDecompressor decompressor(reader);
  std::string_view values[kRowGroupRowCount];
  read_concatenation(reader, value_count, selection, values);
  uint8_t flags[kRowGroupRowCount + 64];
  decompressor.mark_possible_matches({values, selection.get_row_count()}, keys, flags);
  selection.retain_flags(flags);
}

}  // namespace

void encode_values(std::span<const std::string_view> values, std::string& output) {
  if (try_encode_numbers(values, output) || try_encode_symbols(values, output)) return;
  output.push_back(static_cast<char>(StringEncoding::kPlain));
  write_concatenation(values, output);
}

void decode_values(CompactReader& reader, uint32_t value_count, const RowSelection& selection,
                   std::string_view* values, StringArena& arena) {
  switch (static_cast<StringEncoding>(reader.read_byte())) {
    case StringEncoding::kPlain:
      return read_concatenation(reader, value_count, selection, values);
    case StringEncoding::kSymbols:
      return decode_symbols(reader, value_count, selection, values, arena);
    case StringEncoding::kPrefixAndNumber:
      return decode_numbers(reader, value_count, selection, values, arena);
  }
  reader.require(false, "a string stream has an unknown encoding");
}

void remove_unequal_strings(CompactReader& reader, uint32_t value_count,
                            std::span<const std::string_view> keys, RowSelection& selection) {
  const auto encoding = static_cast<StringEncoding>(reader.read_byte());
  if (encoding == StringEncoding::kPrefixAndNumber) {
    remove_unequal_numbers(reader, value_count, keys, selection);
  } else if (encoding == StringEncoding::kSymbols) {
    remove_unequal_symbols(reader, value_count, keys, selection);
  }
}

}  // namespace mpp
