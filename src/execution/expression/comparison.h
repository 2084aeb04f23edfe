#pragma once

#include <string_view>

#include "common/decimal.h"
#include "common/vector.h"
#include "execution/expression.h"

namespace mpp {

// Longer IN lists use a hash set.
inline constexpr size_t kMaxComparedListLength = 8;

// Returns a kBool vector. Precondition: the types satisfy are_comparable().
Vector compare_vectors(Comparison comparison, Vector left, Vector right);

// SQL orders, each with is_less() and is_equal() over the physical type `Operand`.

template <typename T>
struct NaturalOrder {
  using Operand = T;
  static bool is_less(T left, T right) { return left < right; }
  static bool is_equal(T left, T right) { return left == right; }
};

// NaN equals itself and is the greatest value.
struct FloatOrder {
  using Operand = double;
  static bool is_less(double left, double right) { return !(left >= right) & (left == left); }
  static bool is_equal(double left, double right) {
    return (left == right) | ((left != left) & (right != right));
  }
};

struct IntervalOrder {
  using Operand = Int128;
  static bool is_less(Int128 left, Int128 right) {
    return get_interval_span(left) < get_interval_span(right);
  }
  static bool is_equal(Int128 left, Int128 right) {
    return get_interval_span(left) == get_interval_span(right);
  }
};

struct BpcharOrder {
  using Operand = std::string_view;
  static bool is_less(Operand left, Operand right) {
    return trim_padding(left) < trim_padding(right);
  }
  static bool is_equal(Operand left, Operand right) {
    return trim_padding(left) == trim_padding(right);
  }
};

struct NumericTextOrder {
  using Operand = std::string_view;
  static bool is_less(Operand left, Operand right) { return compare_numeric_text(left, right) < 0; }
  static bool is_equal(Operand left, Operand right) {
    return compare_numeric_text(left, right) == 0;
  }
};

// Calls `function.template operator()<Order>()` with the order of the values of `vector`.
template <typename Function>
decltype(auto) visit_order(const Vector& vector, Function&& function) {
  switch (vector.physical_type) {
    case PhysicalType::kInt64:
      return function.template operator()<NaturalOrder<int64_t>>();
    case PhysicalType::kDouble:
      return function.template operator()<FloatOrder>();
    case PhysicalType::kInt128:
      if (vector.type_id == TypeId::kInterval) return function.template operator()<IntervalOrder>();
      return function.template operator()<NaturalOrder<Int128>>();
    default:
      if (vector.type_id == TypeId::kBpchar) return function.template operator()<BpcharOrder>();
      if (vector.type_id == TypeId::kNumeric) {
        return function.template operator()<NumericTextOrder>();
      }
      return function.template operator()<NaturalOrder<std::string_view>>();
  }
}

}  // namespace mpp
