#include <algorithm>
#include <array>
#include <bit>

#include "common/simd.h"
#include "storage/encoding/integer_stream.h"
#include "storage/encoding/value_streams.h"

namespace mpp {
namespace {

constexpr std::array kPowersOfTen = {1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};
// In place of a decimal exponent: the integers are the IEEE 754 bits.
constexpr uint8_t kRawBitsExponent = 0xFF;

// Returns whether dividing each of `integers` by `power` restores its value bit for bit.
MPP_VECTORIZED bool try_scale(std::span<const double> values, double power,
                              int64_t* __restrict integers) {
  // Adding this rounds a product below 2^51 to an integer, which is then in the low bits.
  constexpr double kOffset = 0x1.8p52;
  uint64_t differing_bits = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const double sum = values[index] * power + kOffset;
    const auto sum_bits = std::bit_cast<uint64_t>(sum);
    integers[index] = static_cast<int64_t>(sum_bits - std::bit_cast<uint64_t>(kOffset));
    // Any other product changes the sign or the exponent of the sum.
    differing_bits |= (sum_bits ^ std::bit_cast<uint64_t>(kOffset)) >> 52;
    differing_bits |=
        std::bit_cast<uint64_t>((sum - kOffset) / power) ^ std::bit_cast<uint64_t>(values[index]);
  }
  return differing_bits == 0;
}

uint8_t scale_to_integers(std::span<const double> values, int64_t* integers) {
  constexpr size_t kSampleCount = 32;
  for (uint8_t exponent = 0; exponent < kPowersOfTen.size(); ++exponent) {
    const double power = kPowersOfTen[exponent];
    if ((values.size() <= kSampleCount || try_scale(values.first(kSampleCount), power, integers)) &&
        try_scale(values, power, integers)) {
      return exponent;
    }
  }
  std::memcpy(integers, values.data(), values.size_bytes());
  return kRawBitsExponent;
}

MPP_VECTORIZED void divide_integers(std::span<const int64_t> integers, double power,
                                    double* __restrict values) {
  for (const int64_t integer : integers) *values++ = static_cast<double>(integer) / power;
}

}  // namespace

void encode_values(std::span<const Int128> values, std::string& output) {
  int64_t halves[kRowGroupRowCount];
  for (const int shift : {64, 0}) {
    std::ranges::transform(values, halves,
                           [shift](Int128 value) { return static_cast<int64_t>(value >> shift); });
    encode_integers_with_bounds({halves, values.size()}, output);
  }
}

void decode_values(CompactReader& reader, uint32_t value_count, const RowSelection& selection,
                   Int128* values) {
  int64_t high_halves[kRowGroupRowCount + kOutputPaddingCount];
  int64_t low_halves[kRowGroupRowCount + kOutputPaddingCount];
  IntegerStream(reader, value_count).decode(selection, high_halves);
  IntegerStream(reader, value_count).decode(selection, low_halves);
  for (uint32_t index = 0; index < selection.get_row_count(); ++index) {
    values[index] = Int128{high_halves[index]} << 64 | static_cast<uint64_t>(low_halves[index]);
  }
}

void encode_values(std::span<const double> values, std::string& output) {
  int64_t integers[kRowGroupRowCount];
  output.push_back(static_cast<char>(scale_to_integers(values, integers)));
  encode_integers_with_bounds({integers, values.size()}, output);
}

void decode_values(CompactReader& reader, uint32_t value_count, const RowSelection& selection,
                   double* values) {
  const uint8_t exponent = reader.read_byte();
  reader.require(exponent == kRawBitsExponent || exponent < kPowersOfTen.size(),
                 "a decimal exponent is out of range");
  int64_t integers[kRowGroupRowCount + kOutputPaddingCount];
  IntegerStream(reader, value_count).decode(selection, integers);
  if (exponent == kRawBitsExponent) {
    std::memcpy(values, integers, selection.get_row_count() * sizeof(double));
  } else {
    divide_integers({integers, selection.get_row_count()}, kPowersOfTen[exponent], values);
  }
}

}  // namespace mpp
