#include <cmath>

#include "execution/expression/float_arithmetic.h"
#include "execution/expression/integer_arithmetic.h"
#include "execution/expression/kernel.h"

namespace mpp {
namespace {

using enum ValueClass;

constexpr std::string_view kInvalidArgumentForLogarithm = "2201E";
constexpr std::string_view kInvalidArgumentForPower = "2201F";

template <typename Float>
double multiply_floats(double left, double right) {
  const Float product = static_cast<Float>(left) * static_cast<Float>(right);
  if (std::isinf(product) && !std::isinf(left) && !std::isinf(right)) throw_float_overflow();
  if (product == 0 && left != 0 && right != 0) throw_float_underflow();
  return product;
}

template <typename Float>
double divide_floats(double dividend, double divisor) {
  if (divisor == 0 && !std::isnan(dividend)) throw_division_by_zero();
  const Float quotient = static_cast<Float>(dividend) / static_cast<Float>(divisor);
  if (std::isinf(quotient) && !std::isinf(dividend)) throw_float_overflow();
  if (quotient == 0 && dividend != 0 && !std::isinf(divisor)) throw_float_underflow();
  return quotient;
}

// Computes all rows with `operation`, and repeats the work with PostgreSQL's checks only if some
// result is infinite, or zero although `may_underflow` holds for its operands.
template <typename Float, typename Operation, typename Checked, typename Predicate>
void add_operator(KernelRegistry& registry, std::string_view name, Operation operation,
                  Checked compute_checked, Predicate may_underflow) {
  registry.add_vector_function(
      {name}, {kFloat, kFloat}, kCheap, [=](TypeId type_id, Arguments arguments) {
        Vector result = combine_values<double, double>(
            type_id, arguments[0], arguments[1], [=](double left, double right) -> double {
              const Float value = operation(static_cast<Float>(left), static_cast<Float>(right));
              return (value == 0) & may_underflow(left, right) ? INFINITY : value;
            });
        const auto suspect_count = sum_rows<uint64_t>(
            result.row_count, [values = result.get_values<double>()](size_t row) {
              return !(std::abs(values[row]) < INFINITY);
            });
        if (suspect_count != 0) return map_rows(type_id, arguments, compute_checked);
        result.nulls = merge_null_masks(arguments);
        return result;
      });
}

template <typename Float>
void add_operators(KernelRegistry& registry, const std::string& prefix) {
  const auto never = [](double, double) { return false; };
  const auto are_nonzero = [](double left, double right) { return (left != 0) & (right != 0); };
  add_operator<Float>(
      registry, prefix + "pl", std::plus{},
      [](double left, double right) { return add_floats<Float>(left, right); }, never);
  add_operator<Float>(
      registry, prefix + "mi", std::minus{},
      [](double left, double right) { return add_floats<Float>(left, -right); }, never);
  add_operator<Float>(
      registry, prefix + "mul", std::multiplies{},
      [](double left, double right) { return multiply_floats<Float>(left, right); }, are_nonzero);
  add_operator<Float>(
      registry, prefix + "div", std::divides{},
      [](double left, double right) { return divide_floats<Float>(left, right); }, are_nonzero);
}

// PostgreSQL's statistical aggregates let their products and quotients underflow to zero.
void add_statistics_operators(KernelRegistry& registry) {
  const auto add = [&](std::string_view name, auto operation, double (*checked)(double, double)) {
    add_operator<double>(
        registry, name, operation,
        [=](double left, double right) {
          const double result = operation(left, right);
          return result == 0 ? result : checked(left, right);
        },
        [](double, double) { return false; });
  };
  add("multiply_moments", std::multiplies{}, multiply_floats<double>);
  add("divide_moments", std::divides{}, divide_floats<double>);
}

Vector round_to_integers(TypeId type_id, Arguments arguments) {
  return map_rows(type_id, arguments, [=](double value) {
    constexpr double kBeyondInt64 = 0x1p64;
    return narrow_integer(
        type_id,
        static_cast<Int128>(std::abs(value) < kBeyondInt64 ? std::rint(value) : kBeyondInt64));
  });
}

double raise_to_power(double base, double exponent) {
  if (std::isnan(base) || std::isnan(exponent)) return exponent == 0 || base == 1 ? 1 : NAN;
  if (base == 0 && exponent < 0) {
    throw Error(kInvalidArgumentForPower, "zero raised to a negative power is undefined");
  }
  if (base < 0 && std::floor(exponent) != exponent) {
    throw Error(kInvalidArgumentForPower,
                "a negative number raised to a non-integer power yields a complex result");
  }
  const double power = std::pow(base, exponent);
  if (std::isinf(base) || std::isinf(exponent)) return power;
  if (std::isinf(power)) throw_float_overflow();
  if (power == 0 && base != 0) throw_float_underflow();
  return power;
}

double check_logarithm_argument(double value) {
  if (value == 0) throw Error(kInvalidArgumentForLogarithm, "cannot take logarithm of zero");
  if (value < 0) {
    throw Error(kInvalidArgumentForLogarithm, "cannot take logarithm of a negative number");
  }
  return value;
}

// `function` maps a T to a double and cannot fail, so NULL rows need no test.
template <typename T, typename Function>
void add_total_function(KernelRegistry& registry, KernelRegistry::Names names, Function function) {
  registry.add_vector_function(
      names, {std::is_same_v<T, double> ? kFloat : ValueClass::kInteger}, kCheapAndTotal,
      [=](TypeId type_id, Arguments arguments) {
        const Vector flat = flatten_vector(arguments[0]);
        Vector result = generate_vector<double>(
            type_id, flat.row_count,
            [=, values = flat.get_values<T>()](size_t row) { return function(values[row]); });
        result.nulls = flat.nulls;
        return result;
      });
}

void register_functions(KernelRegistry& registry) {
  add_total_function<double>(registry, {"float4um", "float8um"},
                             [](double value) { return -value; });
  add_total_function<double>(registry, {"float4abs", "float8abs"},
                             [](double value) { return std::abs(value); });
  add_total_function<double>(registry, {"dround"}, [](double value) { return std::rint(value); });
  add_total_function<double>(registry, {"dceil"}, [](double value) { return std::ceil(value); });
  add_total_function<double>(registry, {"dfloor"}, [](double value) { return std::floor(value); });
  add_total_function<double>(registry, {"dtrunc"}, [](double value) { return std::trunc(value); });
  registry.add_row_function({"dsign"}, kCheapAndTotal, [](double value) -> double {
    return static_cast<int>(value > 0) - static_cast<int>(value < 0);
  });
  registry.add_row_function({"dsqrt"}, kCheap, [](double value) {
    if (value < 0) {
      throw Error(kInvalidArgumentForPower, "cannot take square root of a negative number");
    }
    return std::sqrt(value);
  });
  registry.add_row_function({"dpow"}, kExpensive, [](double base, double exponent) {
    return raise_to_power(base, exponent);
  });
  registry.add_row_function({"dexp"}, kExpensive, [](double value) {
    const double power = std::exp(value);
    if (std::isfinite(value) && std::isinf(power)) throw_float_overflow();
    if (std::isfinite(value) && power == 0) throw_float_underflow();
    return power;
  });
  registry.add_row_function({"dlog1"}, kExpensive,
                            [](double value) { return std::log(check_logarithm_argument(value)); });
  registry.add_row_function({"dlog10"}, kExpensive, [](double value) {
    return std::log10(check_logarithm_argument(value));
  });
}

}  // namespace

void throw_float_overflow() {
  throw Error(sqlstate::kNumericValueOutOfRange, "value out of range: overflow");
}

void throw_float_underflow() {
  throw Error(sqlstate::kNumericValueOutOfRange, "value out of range: underflow");
}

void register_float_kernels(KernelRegistry& registry) {
  add_operators<float>(registry, "float4");
  for (const char* prefix : {"float8", "float48", "float84"}) {
    add_statistics_operators(registry);
    add_operators<double>(registry, prefix);
  }
  register_functions(registry);
  add_total_function<int64_t>(registry, {"i2tod", "i4tod", "i8tod"},
                              [](int64_t value) { return static_cast<double>(value); });
  registry.add_row_function({"i2tof", "i4tof", "i8tof"}, kCheapAndTotal,
                            [](int64_t value) -> double { return static_cast<float>(value); });
  registry.add_row_function({"ftod", "float4up", "float8up"}, kCheapAndTotal,
                            [](double value) { return value; });
  registry.add_row_function({"dtof"}, kCheap, [](double value) -> double {
    const auto narrowed = static_cast<float>(value);
    if (std::isinf(narrowed) && !std::isinf(value)) throw_float_overflow();
    if (narrowed == 0 && value != 0) throw_float_underflow();
    return narrowed;
  });
  registry.add_vector_function({"dtoi2", "dtoi4", "dtoi8", "ftoi2", "ftoi4", "ftoi8"}, {kFloat},
                               kCheap, round_to_integers);
}

}  // namespace mpp
