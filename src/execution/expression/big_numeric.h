#pragma once

// PostgreSQL's numeric type at full precision: the fallback for values that do not fit 128 bits.
// Results, display scales and errors are PostgreSQL's.

#include <boost/multiprecision/cpp_int.hpp>

#include <string>
#include <string_view>

#include "common/decimal.h"
#include "common/vector_builder.h"

namespace mpp {

// Up to 256 bits need no allocation, which covers the product of two scaled numerics.
using BigInteger = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<256>,
                                                 boost::multiprecision::et_off>;

enum class NumericKind : uint8_t { kFinite, kInfinite, kNaN };

struct BigNumeric {
  // 1 or -1 for kInfinite, and 0 for kNaN.
  BigInteger unscaled;
  // The display scale, which is never negative.
  int scale = 0;
  NumericKind kind = NumericKind::kFinite;

  [[nodiscard]] bool is_finite() const { return kind == NumericKind::kFinite; }
};

enum class Rounding : uint8_t { kHalfAwayFromZero, kTowardZero, kDown, kUp };

// Precondition: `divisor` > 0.
template <typename Integer>
Integer divide_and_round(const Integer& dividend, const Integer& divisor, Rounding rounding) {
  const Integer quotient = dividend / divisor;
  const Integer remainder = dividend - quotient * divisor;
  switch (rounding) {
    case Rounding::kHalfAwayFromZero:
      if (dividend >= 0) return quotient + static_cast<int>(remainder >= divisor - remainder);
      return quotient - static_cast<int>(-remainder >= divisor + remainder);
    case Rounding::kDown:
      return quotient - static_cast<int>(remainder < 0);
    case Rounding::kUp:
      return quotient + static_cast<int>(remainder > 0);
    default:
      return quotient;
  }
}

inline BigNumeric make_big_numeric(Decimal decimal) { return {decimal.unscaled, decimal.scale}; }
// Precondition: `text` is in PostgreSQL's output format, optionally with an exponent.
BigNumeric parse_big_numeric(std::string_view text);
// Raises PostgreSQL's error if `number` exceeds the limits of the type.
std::string format_big_numeric(const BigNumeric& number);
// Precondition: `vector` is a flat or constant kNumeric, and the row is not NULL.
BigNumeric get_big_numeric(const Vector& vector, uint32_t row_index);
void append_big_numeric(VectorBuilder& builder, const BigNumeric& number);

BigInteger get_big_power_of_ten(int exponent);

BigNumeric negate_numeric(BigNumeric number);
BigNumeric add_numerics(const BigNumeric& left, const BigNumeric& right);
BigNumeric multiply_numerics(const BigNumeric& left, const BigNumeric& right);
// The scale of the result may exceed the limit of the type.
BigNumeric multiply_exactly(const BigNumeric& left, const BigNumeric& right);
BigNumeric divide_numerics(const BigNumeric& dividend, const BigNumeric& divisor);
// Returns nullopt if an intermediate result does not fit 128 bits, or `divisor` is zero.
std::optional<Decimal> divide_decimals(Decimal dividend, Decimal divisor);
// divide_decimals() for arrays with one scale each. Sets each quotient and its scale, and returns
// false if an operand has more than 15 digits, a divisor is 0 or a quotient may be too wide.
bool divide_narrow_decimals(std::span<const int64_t> dividends, int dividend_scale,
                            std::span<const int64_t> divisors, int divisor_scale, Int128* quotients,
                            uint8_t* scales);
// The SQL functions div() and mod().
BigNumeric compute_integer_quotient(const BigNumeric& dividend, const BigNumeric& divisor);
BigNumeric compute_remainder(const BigNumeric& dividend, const BigNumeric& divisor);
// A negative `scale` rounds to tens, hundreds and so on.
BigNumeric round_numeric(const BigNumeric& number, int scale, Rounding rounding);
// Without a `scale` it is the SQL function sqrt().
BigNumeric compute_square_root(const BigNumeric& number, std::optional<int> scale = std::nullopt);

}  // namespace mpp
