#include "common/decimal.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "common/simd.h"
#include "common/string_arena.h"

namespace mpp {
namespace {

constexpr auto kPowersOfTen = [] {
  std::array<Int128, kMaxDecimalDigits + 1> powers{1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * 10;
  return powers;
}();

// Orders the classes -Infinity, negative, non-negative, Infinity and NaN.
int get_value_class(std::string_view text) {
  if (text == "NaN") return 3;
  if (text == "Infinity") return 2;
  if (text == "-Infinity") return -2;
  return text.starts_with('-') ? -1 : 1;
}

int compare_magnitudes(std::string_view left, std::string_view right) {
  const size_t left_digit_count = std::min(left.find('.'), left.size());
  const size_t right_digit_count = std::min(right.find('.'), right.size());
  if (left_digit_count != right_digit_count) return left_digit_count < right_digit_count ? -1 : 1;
  return trim_fraction(left).compare(trim_fraction(right));
}

Vector convert_to_text(const Vector& source, uint32_t stored_count) {
  Vector result = make_flat_vector(TypeId::kNumeric, PhysicalType::kString, stored_count);
  auto arena = std::make_shared<StringArena>();
  for (uint32_t index = 0; index < stored_count; ++index) {
    result.get_values<std::string_view>()[index] =
        source.is_null(index) ? "0"
                              : arena->copy_string(format_decimal(get_decimal(source, index)));
  }
  result.string_owner = std::move(arena);
  return result;
}

// Multiplies by 10^exponent. Returns false if a non-NULL row does not fit.
template <typename Input, typename Output>
bool rescale_values(const Vector& source, uint32_t count, int exponent, Output* output) {
  const Int128 factor = kPowersOfTen[exponent];
  const Int128 highest =
      (std::is_same_v<Output, int64_t> ? INT64_MAX : kPowersOfTen.back() - 1) / factor;
  const Int128 lowest = exponent == 0 && std::is_same_v<Output, int64_t> ? INT64_MIN : -highest;
  const Input* input = source.get_values<Input>();
  for (uint32_t index = 0; index < count; ++index) {
    const Int128 value = source.nulls && source.nulls[index] != 0 ? 0 : input[index];
    if (value > highest || value < lowest) return false;
    output[index] = static_cast<Output>(value * factor);
  }
  return true;
}

MPP_VECTORIZED void multiply_values(const int64_t* __restrict input, size_t count, uint64_t factor,
                                    int64_t* __restrict output) {
  for (size_t index = 0; index < count; ++index) {
    output[index] = static_cast<int64_t>(static_cast<uint64_t>(input[index]) * factor);
  }
}

// As rescale_values(), without a check per row. Returns false unless the range proves that safe.
bool rescale_by_range(const Vector& source, uint32_t count, int exponent, Vector& result) {
  IntegerRange range;
  const Int128 factor = kPowersOfTen[exponent];
  if (source.physical_type != PhysicalType::kInt64 ||
      result.physical_type != PhysicalType::kInt64 || !source.range || factor > INT64_MAX ||
      __builtin_mul_overflow(source.range->min, factor, &range.min) ||
      __builtin_mul_overflow(source.range->max, factor, &range.max)) {
    return false;
  }
  multiply_values(source.get_values<int64_t>(), count, factor, result.get_values<int64_t>());
  result.range = range;
  return true;
}

std::optional<Vector> convert_to_scaled(const Vector& source, uint32_t stored_count,
                                        PhysicalType physical_type, int scale) {
  if (source.physical_type == PhysicalType::kString || scale > kMaxDecimalDigits) return {};
  Vector result = make_flat_vector(TypeId::kNumeric, physical_type, stored_count);
  const auto rescale_into = [&]<typename Output>(Output* output) {
    const int exponent = scale - source.scale;
    return source.physical_type == PhysicalType::kInt64
               ? rescale_values<int64_t>(source, stored_count, exponent, output)
               : rescale_values<Int128>(source, stored_count, exponent, output);
  };
  if (physical_type == PhysicalType::kInt128) {
    if (!rescale_into(result.get_values<Int128>())) return {};
  } else if (!rescale_by_range(source, stored_count, scale - source.scale, result)) {
    if (!rescale_into(result.get_values<int64_t>())) return {};
    result.range = compute_range(result);
  }
  result.scale = scale;
  result.display_scales = source.display_scales;
  if (!result.display_scales && scale != source.scale) {
    result.display_scales = allocate_array<uint8_t>(stored_count);
    std::fill_n(result.display_scales.get(), stored_count, source.scale);
  }
  return result;
}

}  // namespace

Int128 get_power_of_ten(int exponent) { return kPowersOfTen[exponent]; }

std::optional<Decimal> parse_decimal(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  Decimal decimal;
  bool is_in_fraction = false;
  for (const char character : text.substr(is_negative)) {
    if (character == '.' && !is_in_fraction) {
      is_in_fraction = true;
      continue;
    }
    decimal.scale += is_in_fraction;
    if (character < '0' || character > '9' || decimal.scale > kMaxDecimalDigits ||
        decimal.unscaled >= kPowersOfTen[kMaxDecimalDigits - 1]) {
      return std::nullopt;
    }
    decimal.unscaled = decimal.unscaled * 10 + (character - '0');
  }
  if (is_negative) decimal.unscaled = -decimal.unscaled;
  return decimal;
}

std::string format_decimal(Decimal decimal) {
  const bool is_negative = decimal.unscaled < 0;
  const auto bits = static_cast<UInt128>(decimal.unscaled);
  const UInt128 magnitude = is_negative ? -bits : bits;
  // The two halves are formatted in 64 bits, which is several times faster.
  constexpr int kLowDigitCount = 19;
  const auto high = static_cast<uint64_t>(magnitude / kPowersOfTen[kLowDigitCount]);
  const fmt::format_int high_digits(high);
  const fmt::format_int low_digits(
      static_cast<uint64_t>(magnitude - high * static_cast<UInt128>(kPowersOfTen[kLowDigitCount])));
  const size_t digit_count = high != 0 ? high_digits.size() + kLowDigitCount : low_digits.size();
  // The last byte makes room for the point.
  std::string text(std::max<size_t>(digit_count, decimal.scale + 1) + (is_negative ? 2 : 1), '0');
  char* const end = &text.back();
  std::memcpy(end - low_digits.size(), low_digits.data(), low_digits.size());
  if (high != 0) std::memcpy(end - digit_count, high_digits.data(), high_digits.size());
  if (is_negative) text[0] = '-';
  text.pop_back();
  if (decimal.scale > 0) text.insert(text.size() - decimal.scale, 1, '.');
  return text;
}

Decimal get_decimal(const Vector& vector, uint32_t row_index) {
  const Int128 unscaled = vector.physical_type == PhysicalType::kInt64
                              ? vector.get_values<int64_t>()[row_index]
                              : vector.get_values<Int128>()[row_index];
  if (!vector.display_scales || vector.display_scales[row_index] >= vector.scale) {
    return {unscaled, vector.scale};
  }
  const int display_scale = vector.display_scales[row_index];
  return {unscaled / kPowersOfTen[vector.scale - display_scale], display_scale};
}

std::string_view trim_fraction(std::string_view text) {
  if (text.find('.') == std::string_view::npos) return text;
  text = text.substr(0, text.find_last_not_of('0') + 1);
  return text.substr(0, text.size() - text.ends_with('.'));
}

int compare_numeric_text(std::string_view left, std::string_view right) {
  const int value_class = get_value_class(left);
  if (const int difference = value_class - get_value_class(right)) return difference;
  if (value_class == 1) return compare_magnitudes(left, right);
  return value_class == -1 ? compare_magnitudes(right, left) : 0;
}

std::optional<Vector> convert_numeric(const Vector& vector, PhysicalType physical_type, int scale) {
  const bool is_text = physical_type == PhysicalType::kString;
  if (vector.physical_type == physical_type && (is_text || vector.scale == scale)) return vector;
  if (vector.layout == Layout::kDictionary) {
    return convert_numeric(flatten_vector(vector), physical_type, scale);
  }
  const uint32_t stored_count = vector.layout == Layout::kConstant ? 1 : vector.row_count;
  std::optional<Vector> result =
      is_text ? convert_to_text(vector, stored_count)
              : convert_to_scaled(vector, stored_count, physical_type, scale);
  if (result) {
    result->layout = vector.layout;
    result->row_count = vector.row_count;
    result->nulls = vector.nulls;
  }
  return result;
}

void unify_numerics(Vector& left, Vector& right) {
  const int scale = std::max(left.scale, right.scale);
  for (const auto type : {PhysicalType::kInt64, PhysicalType::kInt128, PhysicalType::kString}) {
    if (type < left.physical_type || type < right.physical_type) continue;
    std::optional<Vector> new_right = convert_numeric(right, type, scale);
    std::optional<Vector> new_left = new_right ? convert_numeric(left, type, scale) : std::nullopt;
    if (!new_left) continue;
    left = std::move(*new_left);
    right = std::move(*new_right);
    return;
  }
}

}  // namespace mpp
