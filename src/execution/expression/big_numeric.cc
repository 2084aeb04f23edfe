#include "execution/expression/big_numeric.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/numbers.h>
#include <fast_float/fast_float.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <ranges>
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

// Text is converted in chunks of this many digits, which fit a word of a BigInteger.
constexpr size_t kChunkDigitCount = 16;

// Sets `value` to the integer whose digits are its own, and then `digits`.
void append_digits(std::string_view digits, BigInteger& value) {
  auto& words = value.backend();
  while (!digits.empty()) {
    const size_t count = std::min(digits.size(), kChunkDigitCount);
    uint64_t carry = 0;
    size_t index = 0;
    for (; index + 8 <= count; index += 8)
      carry = carry * kWordPowersOfTen[8] +
              fast_float::parse_eight_digits_unrolled(digits.data() + index);
    for (; index < count; ++index) carry = carry * 10 + (digits[index] - '0');
    digits.remove_prefix(count);
    for (auto& word : std::span(words.limbs(), words.size())) {
      const UInt128 product = UInt128{word} * kWordPowersOfTen[count] + carry;
      word = static_cast<uint64_t>(product);
      carry = static_cast<uint64_t>(product >> 64);
    }
    if (carry == 0) continue;
    words.resize(words.size() + 1, words.size() + 1);
    words.limbs()[words.size() - 1] = carry;
  }
}

// Precondition: `value` < 10^8.
void write_eight_digits(uint64_t value, char* output) {
  // Each step splits every lane into its quotient and its remainder.
  uint64_t lanes = value / 10000 | value % 10000 << 32;
  const uint64_t hundreds = lanes * 10486 >> 20 & 0x7F0000007F;
  lanes = hundreds | (lanes - 100 * hundreds) << 16;
  const uint64_t tens = lanes * 103 >> 10 & 0x000F000F000F000F;
  lanes = (tens | (lanes - 10 * tens) << 8) + 0x3030303030303030;
  std::memcpy(output, &lanes, sizeof lanes);
}

using TextBuffer = absl::InlinedVector<char, 160>;

std::string_view format_number(const BigNumeric& number, TextBuffer& buffer) {
  if (is_nan(number)) return "NaN";
  if (!number.is_finite()) return number.unscaled < 0 ? "-Infinity" : "Infinity";
  const auto& backend = number.unscaled.backend();
  absl::InlinedVector<uint64_t, 8> words(backend.limbs(), backend.limbs() + backend.size());
  // A word has up to 20 digits. The slack is for the sign, the point and the last chunk.
  buffer.assign(std::max<size_t>(20 * words.size(), number.scale) + kChunkDigitCount + 3, '0');
  char* const end = buffer.data() + buffer.size();
  char* begin = end;
  while (!words.empty()) {
    uint64_t remainder = 0;
    for (uint64_t& word : std::views::reverse(words)) {
      const auto quotient = static_cast<uint64_t>((UInt128{remainder} << 64 | word) /
                                                  kWordPowersOfTen[kChunkDigitCount]);
      remainder = std::exchange(word, quotient) - quotient * kWordPowersOfTen[kChunkDigitCount];
    }
    if (words.back() == 0) words.pop_back();
    begin -= kChunkDigitCount;
    write_eight_digits(remainder / kWordPowersOfTen[8], begin);
    write_eight_digits(remainder % kWordPowersOfTen[8], begin + 8);
  }
  char* const point = end - number.scale;
  while (begin < point && *begin == '0') ++begin;
  begin = std::min(begin, point - 1);
  // Only the squares of a variance have a scale above kMaxStoredScale.
  if (point - begin > kMaxIntegerDigitCount || number.scale > 2 * kMaxStoredScale)
    throw Error(sqlstate::kNumericValueOutOfRange, "value overflows numeric format");
  if (number.scale > 0) {
    *std::copy(begin, point, begin - 1) = '.';
    --begin;
  }
  if (number.unscaled < 0) *--begin = '-';
  return {begin, end};
}

BigInteger compute_integer_root(const BigInteger& value) {
  const int bit_count = value == 0 ? 0 : static_cast<int>(msb(value)) + 1;
  if (bit_count == 0 || bit_count > 192) return sqrt(value);
  // One step of Newton's method doubles the 52 correct bits, and never ends below the root.
  const int shift = std::max(bit_count - 127, 0) / 2;
  const auto estimate =
      std::sqrt(static_cast<double>(BigInteger(value >> 2 * shift).convert_to<UInt128>()));
  BigInteger root = static_cast<UInt128>(std::ldexp(estimate, shift));
  root = (root + value / root) >> 1;
  while (root * root > value) --root;
  return root;
}

}  // namespace

BigInteger get_big_power_of_ten(int exponent) {
  if (exponent <= kMaxDecimalDigits) return get_power_of_ten(exponent);
  if (exponent <= 2 * kMaxDecimalDigits)
    return BigInteger(get_power_of_ten(exponent / 2)) *
           BigInteger(get_power_of_ten(exponent - exponent / 2));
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
  const size_t point_position = std::min(text.find('.'), text.size());
  append_digits(text.substr(0, point_position), number.unscaled);
  if (point_position < text.size()) {
    append_digits(text.substr(point_position + 1), number.unscaled);
    exponent -= static_cast<int>(text.size() - point_position - 1);
  }
  if (exponent > 0) number.unscaled = scale_up(number.unscaled, exponent);
  if (sign < 0) number.unscaled.backend().negate();
  number.scale = std::max(-exponent, 0);
  return number;
}

std::string format_big_numeric(const BigNumeric& number) {
  TextBuffer buffer;
  return std::string(format_number(number, buffer));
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
    TextBuffer buffer;
    builder.append_numeric_text(format_number(number, buffer));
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
  return round_numeric({compute_integer_root(radicand.unscaled), *scale + 1}, *scale,
                       Rounding::kHalfAwayFromZero);
}

}  // namespace mpp
