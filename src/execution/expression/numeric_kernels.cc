// Each operation takes the first of three paths that is exact for the batch: 64-bit integers
// without checks, checked 128-bit integers, and BigNumeric.

#include <fast_float/fast_float.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "execution/expression/big_numeric.h"
#include "execution/expression/integer_arithmetic.h"
#include "execution/expression/kernel.h"

namespace mpp {
namespace {

using enum ValueClass;

constexpr int kMaxInt64Digits = 18;
// Beyond this, the power of ten that rounding needs takes too long to compute for each row.
constexpr int64_t kMaxRoundingScale = 1000;

bool is_scaled(const Vector& vector) { return vector.physical_type != PhysicalType::kString; }
bool is_narrow(const Vector& vector) { return vector.physical_type == PhysicalType::kInt64; }

uint32_t get_value_index(const Vector& vector, uint32_t row) {
  return vector.layout == Layout::kConstant ? 0 : row;
}

Int128 get_unscaled(const Vector& vector, uint32_t row) {
  row = get_value_index(vector, row);
  return is_narrow(vector) ? vector.get_values<int64_t>()[row] : vector.get_values<Int128>()[row];
}

Vector map_unary(Arguments arguments, const std::function<BigNumeric(BigNumeric)>& function) {
  return build_rows(TypeId::kNumeric, arguments, [&](VectorBuilder& builder, uint32_t row) {
    append_big_numeric(builder, function(get_big_numeric(arguments[0], row)));
  });
}

Vector map_binary(BigNumeric (*function)(const BigNumeric&, const BigNumeric&),
                  Arguments arguments) {
  return build_rows(TypeId::kNumeric, arguments, [&](VectorBuilder& builder, uint32_t row) {
    append_big_numeric(
        builder, function(get_big_numeric(arguments[0], row), get_big_numeric(arguments[1], row)));
  });
}

// Returns a kInt128 vector of `compute(row, result)`, or nullopt if that reports an overflow or a
// result has too many digits.
template <typename Function>
std::optional<Vector> generate_wide(Arguments arguments, Function compute) {
  Vector result = make_flat_vector(TypeId::kNumeric, PhysicalType::kInt128, arguments[0].row_count);
  result.nulls = merge_null_masks(arguments);
  const Int128 limit = get_power_of_ten(kMaxDecimalDigits);
  for (uint32_t row = 0; row < result.row_count; ++row) {
    Int128& value = result.get_values<Int128>()[row];
    value = 0;
    if (result.nulls && result.nulls[row] != 0) continue;
    if (compute(row, value) || value >= limit || value <= -limit) return std::nullopt;
  }
  return result;
}

// Precondition: both operands are scaled, and have equal scales unless they are multiplied.
std::optional<Vector> compute_scaled(ArithmeticOperator operation, Arguments operands) {
  const Vector& left = operands[0];
  const Vector& right = operands[1];
  const bool is_product = operation == ArithmeticOperator::kMultiply;
  const int scale = is_product ? left.scale + right.scale : left.scale;
  if (scale > kMaxDecimalDigits) return std::nullopt;
  std::optional<Vector> result;
  if (is_narrow(left) && is_narrow(right)) {
    result = compute_unchecked(operation, TypeId::kNumeric, left, right, kInt64Limits);
  }
  if (!result) {
    result = generate_wide(operands, [&](uint32_t row, Int128& value) {
      const Int128 first = get_unscaled(left, row);
      const Int128 second = get_unscaled(right, row);
      if (is_product) return __builtin_mul_overflow(first, second, &value);
      return __builtin_add_overflow(first, operation == ArithmeticOperator::kAdd ? second : -second,
                                    &value);
    });
  }
  if (!result) return std::nullopt;
  result->scale = scale;
  const auto has_full_scale = [](const Vector& vector) { return !vector.display_scales; };
  if (is_product ? !std::ranges::all_of(operands, has_full_scale)
                 : std::ranges::none_of(operands, has_full_scale)) {
    const auto left_scales = expand_display_scales(left);
    const auto right_scales = expand_display_scales(right);
    result->display_scales = make_mask(
        left.row_count, [=, first = left_scales.get(), second = right_scales.get()](size_t row) {
          return is_product ? first[row] + second[row] : std::max(first[row], second[row]);
        });
  }
  return result;
}

Vector compute_arithmetic(ArithmeticOperator operation, TypeId /*type_id*/, Arguments arguments) {
  if (is_scaled(arguments[0]) && is_scaled(arguments[1])) {
    std::optional<Vector> result;
    if (operation == ArithmeticOperator::kMultiply || arguments[0].scale == arguments[1].scale) {
      result = compute_scaled(operation, arguments);
    } else {
      std::array operands{arguments[0], arguments[1]};
      unify_numerics(operands[0], operands[1]);
      if (is_scaled(operands[0])) result = compute_scaled(operation, operands);
    }
    if (result) return std::move(*result);
  }
  if (operation == ArithmeticOperator::kAdd) return map_binary(add_numerics, arguments);
  if (operation == ArithmeticOperator::kMultiply) return map_binary(multiply_numerics, arguments);
  return map_binary(
      [](const BigNumeric& left, const BigNumeric& right) {
        return add_numerics(left, negate_numeric(right));
      },
      arguments);
}

// Returns nullopt if an operand or a quotient is too wide, or a divisor is 0.
std::optional<Vector> divide_narrow_vectors(Arguments arguments) {
  const uint32_t row_count = arguments[0].row_count;
  if (row_count == 0 || std::ranges::any_of(arguments, [](const Vector& operand) {
        return !is_narrow(operand) || operand.display_scales;
      })) {
    return std::nullopt;
  }
  Vector result = make_flat_vector(TypeId::kNumeric, PhysicalType::kInt128, row_count);
  result.nulls = merge_null_masks(arguments);
  std::array<std::vector<int64_t>, 2> operands;
  for (const size_t index : {0, 1}) {
    const Vector flat = flatten_vector(arguments[index]);
    operands[index].assign(flat.get_values<int64_t>(), flat.get_values<int64_t>() + row_count);
    // The arbitrary divisor of a NULL row may be 0.
    for (uint32_t row = 0; result.nulls && row < row_count; ++row) {
      operands[index][row] = result.nulls[row] != 0 ? 1 : operands[index][row];
    }
  }
  auto* quotients = result.get_values<Int128>();
  const std::shared_ptr<uint8_t[]> scales = allocate_array<uint8_t>(row_count);
  if (!divide_narrow_decimals(operands[0], arguments[0].scale, operands[1], arguments[1].scale,
                              quotients, scales.get())) {
    return std::nullopt;
  }
  const auto [min_scale, max_scale] = std::ranges::minmax(std::span(scales.get(), row_count));
  result.scale = max_scale;
  if (min_scale < max_scale) {
    result.display_scales = scales;
    for (uint32_t row = 0; row < row_count; ++row) {
      const int shift = max_scale - scales[row];
      const Int128 limit = get_power_of_ten(kMaxDecimalDigits - shift);
      if (quotients[row] >= limit || quotients[row] <= -limit) return std::nullopt;
      quotients[row] *= get_power_of_ten(shift);
    }
  }
  return convert_numeric(result, PhysicalType::kInt64, result.scale).value_or(result);
}

Vector divide_vectors(TypeId /*type_id*/, Arguments arguments) {
  const Vector& left = arguments[0];
  const Vector& right = arguments[1];
  if (!is_scaled(left) || !is_scaled(right)) return map_binary(divide_numerics, arguments);
  if (std::optional<Vector> result = divide_narrow_vectors(arguments)) return std::move(*result);
  return build_rows(TypeId::kNumeric, arguments, [&](VectorBuilder& builder, uint32_t row) {
    const Decimal dividend = get_decimal(left, get_value_index(left, row));
    const Decimal divisor = get_decimal(right, get_value_index(right, row));
    if (const auto quotient = divide_decimals(dividend, divisor)) {
      builder.append_decimal(quotient->unscaled, quotient->scale);
    } else {
      append_big_numeric(builder,
                         divide_numerics(make_big_numeric(dividend), make_big_numeric(divisor)));
    }
  });
}

// Applies `function`, which must not increase a magnitude or change a display scale, to the
// unscaled values; `fallback` is its equivalent at full precision.
template <typename Function>
Vector map_unscaled(Arguments arguments, Function function, BigNumeric (*fallback)(BigNumeric)) {
  const Vector& input = arguments[0];
  if (!is_scaled(input)) return map_unary(arguments, fallback);
  Vector result;
  if (is_narrow(input) && is_within_limits(input, {-INT64_MAX, INT64_MAX})) {
    result = generate_vector<int64_t>(
        TypeId::kNumeric, input.row_count,
        [=, values = input.get_values<int64_t>()](size_t row) { return function(values[row]); });
    result.nulls = input.nulls;
  } else {
    result = *generate_wide(arguments, [&](uint32_t row, Int128& value) {
      value = function(get_unscaled(input, row));
      return false;
    });
  }
  result.scale = input.scale;
  result.display_scales = input.display_scales;
  return result;
}

Vector round_vector(const Vector& input, int scale, Rounding rounding) {
  const Arguments arguments(&input, 1);
  if (is_scaled(input) && scale >= 0 && scale <= kMaxDecimalDigits) {
    std::optional<Vector> result;
    if (scale >= input.scale) {
      result = convert_numeric(input, input.physical_type, scale);
      if (!result) result = convert_numeric(input, PhysicalType::kInt128, scale);
    } else if (is_narrow(input) && input.scale - scale <= kMaxInt64Digits) {
      const auto divisor = static_cast<int64_t>(get_power_of_ten(input.scale - scale));
      result = map_rows(TypeId::kNumeric, arguments,
                        [=](int64_t value) { return divide_and_round(value, divisor, rounding); });
    } else {
      const Int128 divisor = get_power_of_ten(input.scale - scale);
      result = build_rows(TypeId::kNumeric, arguments, [&](VectorBuilder& builder, uint32_t row) {
        builder.append_decimal(divide_and_round(get_unscaled(input, row), divisor, rounding),
                               scale);
      });
    }
    if (result && is_scaled(*result)) {
      result->scale = scale;
      result->display_scales = nullptr;
      return std::move(*result);
    }
  }
  return map_unary(
      arguments, [=](const BigNumeric& number) { return round_numeric(number, scale, rounding); });
}

KernelFactory make_rounding_factory(Rounding rounding) {
  return [=](const Expression& call, const SessionSettings&) -> Kernel {
    const int64_t zero = 0;
    const auto* scale =
        call.arguments.size() == 1 ? &zero : get_constant<int64_t>(call.arguments[1]);
    if (scale == nullptr || std::abs(*scale) > kMaxRoundingScale) return nullptr;
    return [rounding, scale = static_cast<int>(*scale)](Arguments arguments) {
      return round_vector(arguments[0], scale, rounding);
    };
  };
}

// The cast to numeric(precision, scale).
Vector apply_precision(int precision, int scale, Arguments arguments) {
  Vector result = round_vector(arguments[0], scale, Rounding::kHalfAwayFromZero);
  const int integer_digit_count = precision - scale;
  const int digit_count = integer_digit_count + std::max(scale, 0);
  if (is_narrow(result) && result.scale == std::max(scale, 0)) {
    if (digit_count > kMaxInt64Digits) return result;
    const auto limit = static_cast<int64_t>(get_power_of_ten(digit_count)) - 1;
    if (is_within_limits(result, {-limit, limit})) return result;
  }
  const BigInteger limit = get_big_power_of_ten(digit_count);
  for (uint32_t row = 0; row < result.row_count; ++row) {
    if (result.is_null(row)) continue;
    const BigNumeric number = get_big_numeric(result, row);
    std::string problem;
    if (number.kind == NumericKind::kInfinite) {
      problem = "cannot hold an infinite value";
    } else if (abs(number.unscaled) >= limit) {
      problem = "must round to an absolute value less than " +
                (integer_digit_count != 0 ? fmt::format("10^{}", integer_digit_count) : "1");
    } else {
      continue;
    }
    throw Error(sqlstate::kNumericValueOutOfRange, "numeric field overflow",
                fmt::format("A field with precision {}, scale {} {}.", precision, scale, problem));
  }
  return result;
}

Kernel make_precision_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  constexpr int64_t kModifierOffset = 4;
  const auto* modifier = get_constant<int64_t>(call.arguments[1]);
  if (modifier == nullptr || *modifier < kModifierOffset) return nullptr;
  // The precision is in the high half, and the scale is an 11-bit signed field.
  const auto fields = static_cast<int>(*modifier - kModifierOffset);
  return std::bind_front(apply_precision, fields >> 16, ((fields & 0x7FF) ^ 1024) - 1024);
}

Vector convert_to_integers(TypeId type_id, Arguments arguments) {
  Vector rounded = round_vector(arguments[0], 0, Rounding::kHalfAwayFromZero);
  if (is_narrow(rounded) && is_within_limits(rounded, get_integer_limits(type_id))) {
    rounded.type_id = type_id;
    return rounded;
  }
  return build_rows(type_id, arguments, [&](VectorBuilder& builder, uint32_t row) {
    const BigNumeric number = get_big_numeric(rounded, row);
    if (!number.is_finite()) {
      throw_error(sqlstate::kFeatureNotSupported, "cannot convert {} to {}",
                  number.kind == NumericKind::kNaN ? "NaN" : "infinity",
                  get_integer_type_name(type_id));
    }
    const BigInteger beyond_int64 = UINT64_MAX;
    builder.append_int64(narrow_integer(
        type_id, std::clamp(number.unscaled, -beyond_int64, beyond_int64).convert_to<Int128>()));
  });
}

template <typename Float>
Vector convert_to_floats(TypeId type_id, Arguments arguments) {
  constexpr bool kIsDouble = std::is_same_v<Float, double>;
  // One division of two exactly representable numbers is correctly rounded, as strtod() is.
  constexpr int64_t kExactLimit = int64_t{1} << std::numeric_limits<Float>::digits;
  constexpr int kMaxExactScale = kIsDouble ? 22 : 10;
  const Vector& input = arguments[0];
  if (is_narrow(input) && input.scale <= kMaxExactScale &&
      is_within_limits(input, {-kExactLimit, kExactLimit})) {
    Vector result = generate_vector<double>(
        type_id, input.row_count,
        [values = input.get_values<int64_t>(),
         divisor = static_cast<Float>(get_power_of_ten(input.scale))](size_t row) {
          return static_cast<Float>(values[row]) / divisor;
        });
    result.nulls = input.nulls;
    return result;
  }
  const Vector texts = *convert_numeric(input, PhysicalType::kString, 0);
  return map_rows(type_id, {&texts, 1}, [](std::string_view text) -> double {
    Float value = 0;
    if (fast_float::from_chars(text.data(), text.data() + text.size(), value).ec != std::errc()) {
      throw_error(sqlstate::kNumericValueOutOfRange, "\"{}\" is out of range for type {}", text,
                  kIsDouble ? "double precision" : "real");
    }
    return value;
  });
}

// Rounds to `digit_count` significant digits, as printf() does, and drops the trailing zeros of the
// fraction. Returns nullopt if that takes more than 128 bits.
std::optional<Decimal> round_float(double value, int digit_count) {
  if (value == 0) return Decimal{};
  int exponent = 0;
  const auto mantissa = static_cast<UInt128>(std::frexp(std::abs(value), &exponent) * 0x1p53);
  // The estimate from log10(2) is exact or one too high.
  int scale = digit_count - 1 - ((exponent - 1) * 1233 >> 12);
  const int shift = 53 - exponent;
  if (scale < 1 || scale > 22 || shift < 1) return std::nullopt;
  if (mantissa * get_power_of_ten(scale) >> shift >=
      static_cast<UInt128>(get_power_of_ten(digit_count)))
    --scale;
  const UInt128 product = mantissa * get_power_of_ten(scale);
  // A tie rounds to the even neighbor.
  auto digits = static_cast<int64_t>(
      (product + (UInt128{1} << (shift - 1)) - 1 + (product >> shift & 1)) >> shift);
  for (; scale >= 4 && digits % 10000 == 0; scale -= 4) digits /= 10000;
  for (; scale > 0 && digits % 10 == 0; --scale) digits /= 10;
  return Decimal{value < 0 ? -digits : digits, scale};
}

template <typename Float>
Vector convert_from_floats(TypeId type_id, Arguments arguments) {
  return build_rows(type_id, arguments, [&](VectorBuilder& builder, uint32_t row) {
    const double value = arguments[0].get_values<double>()[row];
    if (std::isfinite(value)) {
      if (const std::optional<Decimal> decimal =
              round_float(value, std::numeric_limits<Float>::digits10))
        return builder.append_decimal(decimal->unscaled, decimal->scale);
      append_big_numeric(builder, parse_big_numeric(fmt::format(
                                      "{:.{}g}", value, std::numeric_limits<Float>::digits10)));
    } else {
      builder.append_numeric_text(std::isnan(value) ? "NaN" : value < 0 ? "-Infinity" : "Infinity");
    }
  });
}

// The final function of variance and standard deviation, from the count, the sum and the sum of
// squares.
Vector compute_dispersion(bool is_sample, bool is_deviation, TypeId type_id, Arguments arguments) {
  return build_rows(type_id, arguments, [&](VectorBuilder& builder, uint32_t row) {
    const int64_t count = arguments[0].get_values<int64_t>()[get_value_index(arguments[0], row)];
    const int64_t degrees_of_freedom = count - (is_sample ? 1 : 0);
    if (degrees_of_freedom <= 0) return builder.append_null();
    const BigNumeric sum = get_big_numeric(arguments[1], row);
    if (!sum.is_finite()) return builder.append_numeric_text("NaN");
    const BigNumeric numerator =
        add_numerics(multiply_exactly({count}, get_big_numeric(arguments[2], row)),
                     negate_numeric(multiply_exactly(sum, sum)));
    if (numerator.unscaled <= 0) return builder.append_decimal(0, 0);
    const BigNumeric variance =
        divide_numerics(numerator, {BigInteger(count) * degrees_of_freedom});
    append_big_numeric(builder,
                       is_deviation ? compute_square_root(variance, variance.scale) : variance);
  });
}

void register_operators(KernelRegistry& registry) {
  const std::vector binary{kNumeric, kNumeric};
  registry.add_vector_function({"numeric_add"}, binary, kCheap,
                               std::bind_front(compute_arithmetic, ArithmeticOperator::kAdd));
  registry.add_vector_function({"numeric_sub"}, binary, kCheap,
                               std::bind_front(compute_arithmetic, ArithmeticOperator::kSubtract));
  registry.add_vector_function({"numeric_mul"}, binary, kCheap,
                               std::bind_front(compute_arithmetic, ArithmeticOperator::kMultiply));
  registry.add_vector_function(
      {"numeric_square"}, {kNumeric}, kCheap, [](TypeId type_id, Arguments arguments) {
        const std::array factors{arguments[0], arguments[0]};
        // Only a value that is held as text has so many decimals that a product would be rounded.
        return arguments[0].physical_type == PhysicalType::kString
                   ? map_binary(multiply_exactly, factors)
                   : compute_arithmetic(ArithmeticOperator::kMultiply, type_id, factors);
      });
  registry.add_vector_function({"numeric_div"}, binary, kExpensive, divide_vectors);
  registry.add_vector_function(
      {"numeric_mod"}, binary, kExpensive,
      [](TypeId, Arguments arguments) { return map_binary(compute_remainder, arguments); });
  registry.add_vector_function(
      {"numeric_div_trunc"}, binary, kExpensive,
      [](TypeId, Arguments arguments) { return map_binary(compute_integer_quotient, arguments); });
  registry.add_vector_function({"numeric_uminus"}, {kNumeric}, kCheapAndTotal,
                               [](TypeId, Arguments arguments) {
                                 return map_unscaled(arguments, std::negate{}, negate_numeric);
                               });
  registry.add_vector_function({"numeric_uplus"}, {kNumeric}, kCheapAndTotal,
                               [](TypeId, Arguments arguments) { return arguments[0]; });
}

void register_functions(KernelRegistry& registry) {
  registry.add_vector_function(
      {"numeric_abs"}, {kNumeric}, kCheapAndTotal, [](TypeId, Arguments arguments) {
        return map_unscaled(
            arguments, [](auto value) { return value < 0 ? -value : value; },
            [](BigNumeric number) {
              number.unscaled = abs(number.unscaled);
              return number;
            });
      });
  registry.add_vector_function(
      {"numeric_sign"}, {kNumeric}, kExpensiveAndTotal, [](TypeId, Arguments arguments) {
        return map_unary(arguments, [](const BigNumeric& number) {
          return number.kind == NumericKind::kNaN ? number : BigNumeric{number.unscaled.sign()};
        });
      });
  registry.add_vector_function(
      {"numeric_sqrt"}, {kNumeric}, kExpensive, [](TypeId, Arguments arguments) {
        return map_unary(arguments,
                         [](const BigNumeric& number) { return compute_square_root(number); });
      });
  registry.add_factory({"numeric_round"}, {kNumeric, kInteger}, kCheap,
                       make_rounding_factory(Rounding::kHalfAwayFromZero));
  registry.add_factory({"numeric_trunc"}, {kNumeric, kInteger}, kCheap,
                       make_rounding_factory(Rounding::kTowardZero));
  registry.add_factory({"numeric_ceil"}, {kNumeric}, kCheap, make_rounding_factory(Rounding::kUp));
  registry.add_factory({"numeric_floor"}, {kNumeric}, kCheap,
                       make_rounding_factory(Rounding::kDown));
  for (const bool is_sample : {false, true}) {
    for (const bool is_deviation : {false, true}) {
      registry.add_vector_function({fmt::format("numeric_{}_{}", is_deviation ? "stddev" : "var",
                                                is_sample ? "samp" : "pop")},
                                   {kInteger, kNumeric, kNumeric}, kExpensive,
                                   std::bind_front(compute_dispersion, is_sample, is_deviation));
    }
  }
}

void register_casts(KernelRegistry& registry) {
  registry.add_factory({"numeric"}, {kNumeric, kInteger}, kCheap, make_precision_kernel);
  registry.add_vector_function({"int2_numeric", "int4_numeric", "int8_numeric"}, {kInteger},
                               kCheapAndTotal, [](TypeId type_id, Arguments arguments) {
                                 Vector result = arguments[0];
                                 result.type_id = type_id;
                                 return result;
                               });
  registry.add_vector_function({"numeric_int2", "numeric_int4", "numeric_int8"}, {kNumeric}, kCheap,
                               convert_to_integers);
  registry.add_vector_function({"numeric_float4"}, {kNumeric}, kCheap, convert_to_floats<float>);
  registry.add_vector_function({"numeric_float8"}, {kNumeric}, kCheap, convert_to_floats<double>);
  registry.add_vector_function({"float4_numeric"}, {kFloat}, kExpensiveAndTotal,
                               convert_from_floats<float>);
  registry.add_vector_function({"float8_numeric"}, {kFloat}, kExpensiveAndTotal,
                               convert_from_floats<double>);
}

}  // namespace

void register_numeric_kernels(KernelRegistry& registry) {
  register_operators(registry);
  register_functions(registry);
  register_casts(registry);
}

}  // namespace mpp
