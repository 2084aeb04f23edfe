#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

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
  constexpr uint64_t kLimitBits = std::bit_cast<uint64_t>(0x1p51);
  uint64_t differing_bits = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    // A product beyond the limit becomes 0, which restores no such value.
    const auto bits = std::bit_cast<uint64_t>(values[index] * power);
    const auto product = std::bit_cast<double>((bits & INT64_MAX) < kLimitBits ? bits : 0);
    integers[index] = static_cast<int64_t>(product + std::copysign(0.5, product));
    differing_bits |= std::bit_cast<uint64_t>(static_cast<double>(integers[index]) / power) ^
                      std::bit_cast<uint64_t>(values[index]);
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
