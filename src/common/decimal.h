#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/vector.h"

namespace mpp {

// Scaled numerics have at most this scale, and a magnitude below 10^kMaxDecimalDigits.
inline constexpr int kMaxDecimalDigits = 38;

struct Decimal {
  Int128 unscaled = 0;
  int scale = 0;
};

// Precondition: 0 <= exponent <= kMaxDecimalDigits.
Int128 get_power_of_ten(int exponent);

// Returns nullopt if `text`, in PostgreSQL's output format, is not finite or is too wide.
std::optional<Decimal> parse_decimal(std::string_view text);
std::string format_decimal(Decimal decimal);
// Returns the row at its display scale. Precondition: `vector` is a flat, scaled kNumeric.
Decimal get_decimal(const Vector& vector, uint32_t row_index);

// Removes the trailing zeros of the fraction from a string in PostgreSQL's numeric output format.
std::string_view trim_fraction(std::string_view text);

// Compares two strings in PostgreSQL's numeric output format; NaN is the greatest value.
int compare_numeric_text(std::string_view left, std::string_view right);

// Returns `vector` with the given representation and scale, or nullopt if a row does not fit.
// Display scales are kept. Conversion to kString ignores `scale` and always succeeds.
// Precondition: `scale` >= vector.scale; a kString vector converts only to kString.
std::optional<Vector> convert_numeric(const Vector& vector, PhysicalType physical_type, int scale);

// Converts both kNumeric vectors to the narrowest common representation and scale.
void unify_numerics(Vector& left, Vector& right);

}  // namespace mpp
