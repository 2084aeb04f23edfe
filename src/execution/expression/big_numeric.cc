#include "execution/expression/big_numeric.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "execution/expression/kernel.h"

namespace mpp {
namespace {

// PostgreSQL's limits. It stores digits in base 10000, which determines the scale of a quotient.
constexpr int kMaxIntegerDigitCount = 131072;
constexpr int kMaxStoredScale = 16383;
constexpr int kMaxSelectedScale = 1000;
constexpr int kMinSignificantDigitCount = 16;
constexpr int kDigitsPerLimb = 4;

constexpr auto kWordPowersOfTen = [] {
  std::array<uint64_t, 20> powers{1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * 10;
  return powers;
}();

constexpr std::string_view kInvalidArgumentForPower = "2201F";

BigNumeric make_nan() { return {.kind = NumericKind::kNaN}; }

// A sign of 0 gives NaN, as zero times infinity does.
BigNumeric make_infinity(int sign) {
  return sign == 0 ? make_nan() : BigNumeric{sign, 0, NumericKind::kInfinite};
}

bool is_nan(const BigNumeric& number) { return number.kind == NumericKind::kNaN; }

BigInteger scale_up(const BigInteger& value, int digit_count) {
  return digit_count == 0 ? value : value * get_big_power_of_ten(digit_count);
}

// The most significant base-10000 digit of a number, and its exponent. Both are 0 for zero.
struct LeadingLimb {
  int weight = 0;
  int value = 0;
};

// `get_power` returns the powers of ten as an Integer.
template <typename Integer, typename GetPower>
LeadingLimb get_leading_limb(const Integer& magnitude, int bit_count, int scale,
                             GetPower get_power) {
  if (magnitude == 0) return {};
  // The estimate from log10(2) is exact or one too high.
  int exponent = static_cast<int>(bit_count * 0.301029995663981);
  exponent -= magnitude < get_power(exponent) ? 1 : 0;
  static_assert(kDigitsPerLimb == 1 << 2);
  const int weight = (exponent - scale) >> 2;
  const int shift = scale + weight * kDigitsPerLimb;
  return {weight, static_cast<int>(magnitude * get_power(std::max(-shift, 0)) /
                                   get_power(std::max(shift, 0)))};
}

LeadingLimb get_leading_limb(const BigNumeric& number) {
  const BigInteger magnitude = abs(number.unscaled);
  return get_leading_limb(magnitude, static_cast<int>(msb(magnitude | 1)) + 1, number.scale,
                          get_big_power_of_ten);
}

LeadingLimb get_leading_limb(Decimal decimal) {
  const Int128 magnitude = decimal.unscaled < 0 ? -decimal.unscaled : decimal.unscaled;
  if (const auto high_word = static_cast<uint64_t>(magnitude >> 64); high_word != 0) {
    return get_leading_limb(magnitude, 64 + std::bit_width(high_word), decimal.scale,
                            get_power_of_ten);
  }
  const auto low_word = static_cast<uint64_t>(magnitude);
  return get_leading_limb(low_word, std::bit_width(low_word), decimal.scale,
                          [](int exponent) { return kWordPowersOfTen[exponent]; });
}

// A magnitude below kNarrowLimit, which can be padded to whole limbs in 64 bits.
struct NarrowDecimal {
  uint64_t magnitude = 0;
  int scale = 0;
};
constexpr uint64_t kNarrowLimit = kWordPowersOfTen[15];

// Has no branch on the magnitude, which would be mispredicted.
LeadingLimb get_leading_limb(NarrowDecimal decimal) {
  const int padding = -decimal.scale & (kDigitsPerLimb - 1);
  const uint64_t padded = decimal.magnitude * kWordPowersOfTen[padding];
  int exponent = 0;
  for (int limit = kDigitsPerLimb; limit <= 16; limit += kDigitsPerLimb) {
    exponent += static_cast<int>(padded >= kWordPowersOfTen[limit]) * kDigitsPerLimb;
  }
  return {static_cast<int>(padded != 0) * ((exponent - decimal.scale - padding) >> 2),
          static_cast<int>(padded / kWordPowersOfTen[exponent])};
}

template <typename Number>
int select_quotient_scale(const Number& dividend, const Number& divisor) {
  const LeadingLimb top = get_leading_limb(dividend);
  const LeadingLimb bottom = get_leading_limb(divisor);
  const int weight = top.weight - bottom.weight - (top.value <= bottom.value ? 1 : 0);
  return std::min(std::max({kMinSignificantDigitCount - weight * kDigitsPerLimb, dividend.scale,
                            divisor.scale}),
                  kMaxSelectedScale);
}

// Returns the quotient if either operand is not finite. Raises an error for a zero divisor.
std::optional<BigNumeric> divide_special(const BigNumeric& dividend, const BigNumeric& divisor) {
  if (is_nan(dividend) || is_nan(divisor)) return make_nan();
  if (divisor.unscaled == 0) throw_division_by_zero();
  if (!divisor.is_finite()) return dividend.is_finite() ? BigNumeric{} : make_nan();
  if (dividend.is_finite()) return std::nullopt;
  return make_infinity(dividend.unscaled.sign() * divisor.unscaled.sign());
}

BigNumeric divide_to_scale(const BigNumeric& dividend, const BigNumeric& divisor, int scale,
                           Rounding rounding) {
  const int shift = scale + divisor.scale - dividend.scale;
  const BigInteger top = scale_up(dividend.unscaled, std::max(shift, 0)) * divisor.unscaled.sign();
  const BigInteger bottom = scale_up(abs(divisor.unscaled), std::max(-shift, 0));
  return {divide_and_round(top, bottom, rounding), scale};
}

}  // namespace

BigInteger get_big_power_of_ten(int exponent) {
  if (exponent <= kMaxDecimalDigits) return get_power_of_ten(exponent);
  return pow(BigInteger(10), exponent);
}

BigNumeric parse_big_numeric(std::string_view text) {
  if (text == "NaN") return make_nan();
  const int sign = text.starts_with('-') ? -1 : 1;
  if (sign < 0) text.remove_prefix(1);
  if (text == "Infinity") return make_infinity(sign);

  int exponent = 0;
  const size_t exponent_position = text.find('e');
  if (exponent_position != std::string_view::npos &&
      absl::SimpleAtoi(text.substr(exponent_position + 1), &exponent)) {
    text = text.substr(0, exponent_position);
  }
  BigNumeric number;
  constexpr int kChunkDigitCount = 18;
  int64_t chunk = 0;
  int chunk_digit_count = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '.') {
      exponent -= static_cast<int>(text.size() - index - 1);
      continue;
    }
    chunk = chunk * 10 + (text[index] - '0');
    if (++chunk_digit_count == kChunkDigitCount) {
      number.unscaled =
          scale_up(number.unscaled, std::exchange(chunk_digit_count, 0)) + std::exchange(chunk, 0);
    }
  }
  number.unscaled = scale_up(number.unscaled, chunk_digit_count) + chunk;
  number.unscaled = scale_up(number.unscaled, std::max(exponent, 0)) * sign;
  number.scale = std::max(-exponent, 0);
  return number;
}

std::string format_big_numeric(const BigNumeric& number) {
  if (is_nan(number)) return "NaN";
  if (!number.is_finite()) return number.unscaled < 0 ? "-Infinity" : "Infinity";
  std::string text = abs(number.unscaled).str();
  const int integer_digit_count = static_cast<int>(text.size()) - number.scale;
  // Only the squares of a variance have a scale above kMaxStoredScale.
  if (integer_digit_count > kMaxIntegerDigitCount || number.scale > 2 * kMaxStoredScale) {
    throw Error(sqlstate::kNumericValueOutOfRange, "value overflows numeric format");
  }
  if (integer_digit_count < 1) text.insert(0, 1 - integer_digit_count, '0');
  if (number.scale > 0) text.insert(text.size() - number.scale, 1, '.');
  if (number.unscaled < 0) text.insert(0, 1, '-');
  return text;
}

BigNumeric get_big_numeric(const Vector& vector, uint32_t row_index) {
  if (vector.layout == Layout::kConstant) row_index = 0;
  if (vector.physical_type == PhysicalType::kString) {
    return parse_big_numeric(vector.get_values<std::string_view>()[row_index]);
  }
  return make_big_numeric(get_decimal(vector, row_index));
}

void append_big_numeric(VectorBuilder& builder, const BigNumeric& number) {
  if (number.is_finite() && number.scale <= kMaxDecimalDigits &&
      abs(number.unscaled) < get_power_of_ten(kMaxDecimalDigits)) {
    builder.append_decimal(number.unscaled.convert_to<Int128>(), number.scale);
  } else {
    builder.append_numeric_text(format_big_numeric(number));
  }
}

BigNumeric negate_numeric(BigNumeric number) {
  number.unscaled = -number.unscaled;
  return number;
}

BigNumeric add_numerics(const BigNumeric& left, const BigNumeric& right) {
  if (is_nan(left) || is_nan(right)) return make_nan();
  if (!left.is_finite()) {
    return right.is_finite() || left.unscaled == right.unscaled ? left : make_nan();
  }
  if (!right.is_finite()) return right;
  const int scale = std::max(left.scale, right.scale);
  return {
      scale_up(left.unscaled, scale - left.scale) + scale_up(right.unscaled, scale - right.scale),
      scale};
}

BigNumeric multiply_exactly(const BigNumeric& left, const BigNumeric& right) {
  if (!left.is_finite() || !right.is_finite()) {
    return make_infinity(left.unscaled.sign() * right.unscaled.sign());
  }
  return {left.unscaled * right.unscaled, left.scale + right.scale};
}

BigNumeric multiply_numerics(const BigNumeric& left, const BigNumeric& right) {
  BigNumeric product = multiply_exactly(left, right);
  if (product.scale <= kMaxStoredScale) return product;
  return round_numeric(product, kMaxStoredScale, Rounding::kHalfAwayFromZero);
}

BigNumeric divide_numerics(const BigNumeric& dividend, const BigNumeric& divisor) {
  if (auto special = divide_special(dividend, divisor)) return *special;
  return divide_to_scale(dividend, divisor, select_quotient_scale(dividend, divisor),
                         Rounding::kHalfAwayFromZero);
}

std::optional<Decimal> divide_decimals(Decimal dividend, Decimal divisor) {
  const int scale = select_quotient_scale(dividend, divisor);
  const int shift = scale + divisor.scale - dividend.scale;
  Int128 top = divisor.unscaled < 0 ? -dividend.unscaled : dividend.unscaled;
  const Int128 limit = get_power_of_ten(kMaxDecimalDigits);
  if (divisor.unscaled == 0 || std::max(scale, shift) > kMaxDecimalDigits ||
      __builtin_mul_overflow(top, get_power_of_ten(shift), &top) || top >= limit || top <= -limit) {
    return std::nullopt;
  }
  const Int128 bottom = divisor.unscaled < 0 ? -divisor.unscaled : divisor.unscaled;
  return Decimal{divide_and_round(top, bottom, Rounding::kHalfAwayFromZero), scale};
}

[[gnu::flatten]] bool divide_narrow_decimals(std::span<const int64_t> dividends, int dividend_scale,
                                             std::span<const int64_t> divisors, int divisor_scale,
                                             Int128* quotients, uint8_t* scales) {
  using UInt128 = unsigned __int128;
  // A narrow dividend times this power of ten has at most kMaxDecimalDigits digits.
  constexpr int kMaxShift = kMaxDecimalDigits - 15;
  const auto get_magnitude = [](int64_t value) {
    return value < 0 ? -static_cast<uint64_t>(value) : value;
  };
  for (size_t row = 0; row < dividends.size(); ++row) {
    const NarrowDecimal top{get_magnitude(dividends[row]), dividend_scale};
    const NarrowDecimal bottom{get_magnitude(divisors[row]), divisor_scale};
    if (top.magnitude >= kNarrowLimit || bottom.magnitude - 1 >= kNarrowLimit - 1) return false;
    const int scale = select_quotient_scale(top, bottom);
    const int shift = scale + divisor_scale - dividend_scale;
    if (std::max(scale, shift) > kMaxDecimalDigits ||
        (shift > kMaxShift && top.magnitude >= get_power_of_ten(kMaxDecimalDigits - shift))) {
      return false;
    }
    const auto shifted = static_cast<UInt128>(get_power_of_ten(shift)) * top.magnitude;
    const auto quotient = static_cast<Int128>((shifted + bottom.magnitude / 2) / bottom.magnitude);
    const Int128 sign_mask = (dividends[row] ^ divisors[row]) >> 63;
    quotients[row] = (quotient ^ sign_mask) - sign_mask;
    scales[row] = scale;
  }
  return true;
}

BigNumeric compute_integer_quotient(const BigNumeric& dividend, const BigNumeric& divisor) {
  if (auto special = divide_special(dividend, divisor)) return *special;
  return divide_to_scale(dividend, divisor, 0, Rounding::kTowardZero);
}

BigNumeric compute_remainder(const BigNumeric& dividend, const BigNumeric& divisor) {
  const BigNumeric quotient = compute_integer_quotient(dividend, divisor);
  if (!quotient.is_finite()) return make_nan();
  if (!divisor.is_finite()) return dividend;
  return add_numerics(dividend, negate_numeric(multiply_numerics(quotient, divisor)));
}

BigNumeric round_numeric(const BigNumeric& number, int scale, Rounding rounding) {
  if (!number.is_finite()) return number;
  scale = std::clamp(scale, -kMaxIntegerDigitCount - 1, kMaxStoredScale);
  if (scale >= number.scale) return {scale_up(number.unscaled, scale - number.scale), scale};
  const BigInteger rounded =
      divide_and_round(number.unscaled, get_big_power_of_ten(number.scale - scale), rounding);
  return {scale_up(rounded, std::max(-scale, 0)), std::max(scale, 0)};
}

BigNumeric compute_square_root(const BigNumeric& number, std::optional<int> scale) {
  if (number.unscaled < 0) {
    throw Error(kInvalidArgumentForPower, "cannot take square root of a negative number");
  }
  if (!number.is_finite()) return number;
  if (!scale) {
    const int integer_digit_count = get_leading_limb(number).weight * kDigitsPerLimb / 2 + 1;
    scale = std::min(std::max(kMinSignificantDigitCount - integer_digit_count, number.scale),
                     kMaxSelectedScale);
  }
  // One truncated extra digit decides the rounding.
  const BigNumeric radicand = round_numeric(number, 2 * (*scale + 1), Rounding::kTowardZero);
  return round_numeric({sqrt(radicand.unscaled), *scale + 1}, *scale, Rounding::kHalfAwayFromZero);
}

}  // namespace mpp
