#include <algorithm>
#include <array>

#include "common/serialization.h"
#include "execution/expression/integer_arithmetic.h"
#include "execution/expression/kernel.h"
#include "execution/expression/range_map.h"

namespace mpp {
namespace {

using enum ValueClass;

Int128 compute_wide(ArithmeticOperator operation, Int128 left, Int128 right) {
  if (operation == ArithmeticOperator::kAdd) return left + right;
  return operation == ArithmeticOperator::kSubtract ? left - right : left * right;
}

std::optional<IntegerRange> propagate_range(ArithmeticOperator operation, IntegerRange left,
                                            IntegerRange right, IntegerRange limits) {
  const auto [min, max] = std::minmax(
      {compute_wide(operation, left.min, right.min), compute_wide(operation, left.min, right.max),
       compute_wide(operation, left.max, right.min), compute_wide(operation, left.max, right.max)});
  if (min < limits.min || max > limits.max) return std::nullopt;
  return IntegerRange{static_cast<int64_t>(min), static_cast<int64_t>(max)};
}

Vector compute_checked(ArithmeticOperator operation, TypeId type_id, Arguments arguments) {
  if (auto result = compute_unchecked(operation, type_id, arguments[0], arguments[1],
                                      get_integer_limits(type_id))) {
    return std::move(*result);
  }
  return map_rows(type_id, arguments, [=](int64_t left, int64_t right) {
    return narrow_integer(type_id, compute_wide(operation, left, right));
  });
}

Vector cast_integers(TypeId type_id, Arguments arguments) {
  if (is_within_limits(arguments[0], get_integer_limits(type_id))) {
    Vector result = arguments[0];
    result.type_id = type_id;
    return result;
  }
  return map_rows(type_id, arguments,
                  [=](int64_t value) { return narrow_integer(type_id, value); });
}

// The quotient of two integers within kExactDoubleLimits never rounds across an integer, so the
// vector unit's floating-point division gives the exact truncated result.
std::optional<Vector> divide_as_doubles(bool is_remainder, TypeId type_id, Arguments arguments) {
  if (!is_within_limits(arguments[0], kExactDoubleLimits) ||
      !is_within_limits(arguments[1], {1, kExactDoubleLimits.max})) {
    return std::nullopt;
  }
  Vector result = combine_values<int64_t, int64_t>(
      type_id, arguments[0], arguments[1], [=](int64_t dividend, int64_t divisor) {
        const auto quotient =
            static_cast<int64_t>(static_cast<double>(dividend) / static_cast<double>(divisor));
        return is_remainder ? dividend - quotient * divisor : quotient;
      });
  result.nulls = merge_null_masks(arguments);
  return result;
}

Vector divide_integers(bool is_remainder, TypeId type_id, Arguments arguments) {
  if (auto result = divide_as_doubles(is_remainder, type_id, arguments)) return std::move(*result);
  return map_rows(type_id, arguments, [=](int64_t dividend, int64_t divisor) -> int64_t {
    if (divisor == 0) throw_division_by_zero();
    if (divisor == -1) return is_remainder ? 0 : narrow_integer(type_id, -Int128{dividend});
    return is_remainder ? dividend % divisor : dividend / divisor;
  });
}

Kernel make_range_map_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  const auto* bytes = std::get_if<std::string>(&call.value);
  if (bytes == nullptr) return nullptr;
  return make_row_kernel(call.type.id, [map = deserialize<RangeMap>(*bytes)](int64_t key) {
    return map.results.at(std::ranges::upper_bound(map.bounds, key) - map.bounds.begin());
  });
}

}  // namespace

IntegerRange get_integer_limits(TypeId type_id) {
  if (type_id == TypeId::kInt16) return {INT16_MIN, INT16_MAX};
  return type_id == TypeId::kInt32 ? IntegerRange{INT32_MIN, INT32_MAX} : kInt64Limits;
}

std::string_view get_integer_type_name(TypeId type_id) {
  if (type_id == TypeId::kInt16) return "smallint";
  return type_id == TypeId::kInt32 ? "integer" : "bigint";
}

int64_t narrow_integer(TypeId type_id, Int128 value) {
  const IntegerRange limits = get_integer_limits(type_id);
  if (value < limits.min || value > limits.max) {
    throw_error(sqlstate::kNumericValueOutOfRange, "{} out of range",
                get_integer_type_name(type_id));
  }
  return static_cast<int64_t>(value);
}

bool is_within_limits(const Vector& vector, IntegerRange limits) {
  const auto is_within = [=](IntegerRange range) {
    return range.min >= limits.min && range.max <= limits.max;
  };
  return is_within(vector.range.value_or(kInt64Limits)) || is_within(compute_bounds(vector));
}

std::optional<Vector> compute_unchecked(ArithmeticOperator operation, TypeId type_id,
                                        const Vector& left, const Vector& right,
                                        IntegerRange limits) {
  auto range = propagate_range(operation, get_bounds(left), get_bounds(right), limits);
  if (!range) {
    range = propagate_range(operation, compute_bounds(left), compute_bounds(right), limits);
  }
  if (!range) return std::nullopt;
  const auto combine = [&](auto function) {
    return combine_values<int64_t, int64_t>(type_id, left, right, function);
  };
  Vector result = operation == ArithmeticOperator::kAdd        ? combine(std::plus{})
                  : operation == ArithmeticOperator::kSubtract ? combine(std::minus{})
                                                               : combine(std::multiplies{});
  result.range = range;
  if (left.nulls || right.nulls) result.nulls = merge_null_masks(std::array{left, right});
  return result;
}

void register_integer_kernels(KernelRegistry& registry) {
  registry.add_factory({"map_range"}, {kInteger}, kExpensiveAndTotal, make_range_map_kernel);
  for (const std::string_view widths : {"2", "4", "8", "24", "42", "28", "82", "48", "84"}) {
    const auto add_operator = [&](std::string_view suffix,
                                  const std::function<Vector(TypeId, Arguments)>& function) {
      registry.add_vector_function({fmt::format("int{}{}", widths, suffix)}, {kInteger, kInteger},
                                   kCheap, function);
    };
    add_operator("pl", std::bind_front(compute_checked, ArithmeticOperator::kAdd));
    add_operator("mi", std::bind_front(compute_checked, ArithmeticOperator::kSubtract));
    add_operator("mul", std::bind_front(compute_checked, ArithmeticOperator::kMultiply));
    add_operator("div", std::bind_front(divide_integers, false));
  }
  registry.add_vector_function({"int2mod", "int4mod", "int8mod"}, {kInteger, kInteger}, kCheap,
                               std::bind_front(divide_integers, true));
  registry.add_vector_function(
      {"int2um", "int4um", "int8um"}, {kInteger}, kCheap, [](TypeId type_id, Arguments arguments) {
        const Vector zero = make_constant_vector(type_id, int64_t{0}, arguments[0].row_count);
        return compute_checked(ArithmeticOperator::kSubtract, type_id,
                               std::array{zero, arguments[0]});
      });
  registry.add_vector_function({"int2abs", "int4abs", "int8abs"}, {kInteger}, kCheap,
                               [](TypeId type_id, Arguments arguments) {
                                 return map_rows(type_id, arguments, [=](int64_t value) {
                                   return value < 0 ? narrow_integer(type_id, -Int128{value})
                                                    : value;
                                 });
                               });
  registry.add_vector_function(
      {"i2toi4", "int28", "int48", "bool_int4", "int2up", "int4up", "int8up"}, {kInteger},
      kCheapAndTotal, cast_integers);
  registry.add_vector_function({"i4toi2", "int82", "int84"}, {kInteger}, kCheap, cast_integers);
  registry.add_row_function({"int4_bool"}, kCheapAndTotal,
                            [](int64_t value) { return value != 0; });
  registry.add_row_function({"int2and", "int4and", "int8and"}, kCheapAndTotal,
                            [](int64_t left, int64_t right) { return left & right; });
  registry.add_row_function({"int2or", "int4or", "int8or"}, kCheapAndTotal,
                            [](int64_t left, int64_t right) { return left | right; });
  registry.add_row_function({"int2xor", "int4xor", "int8xor"}, kCheapAndTotal,
                            [](int64_t left, int64_t right) { return left ^ right; });
  registry.add_row_function({"int2not", "int4not", "int8not"}, kCheapAndTotal,
                            [](int64_t value) { return ~value; });
}

}  // namespace mpp
