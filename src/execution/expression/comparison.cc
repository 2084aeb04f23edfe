#include "execution/expression/comparison.h"

#include <absl/container/flat_hash_set.h>

#include <array>

#include "common/batch_codec.h"
#include "common/hash.h"
#include "execution/expression/kernel.h"
#include "execution/expression/node.h"

namespace mpp {
namespace {

template <typename T>
std::string_view get_bytes(const T& value) {
  if constexpr (std::is_same_v<T, std::string_view>) {
    return value;
  } else {
    return {reinterpret_cast<const char*>(&value), sizeof value};
  }
}

// Every scaled number is less than NaN, as 0 is less than 1. Comparing with the constant itself
// would convert each row to text.
void simplify_nan_comparison(Vector& numbers, Vector& constant) {
  if (numbers.physical_type == PhysicalType::kString || numbers.layout != Layout::kFlat ||
      constant.physical_type != PhysicalType::kString || constant.layout != Layout::kConstant ||
      constant.nulls || constant.get_values<std::string_view>()[0] != "NaN") {
    return;
  }
  const Mask nulls = numbers.nulls;
  numbers = make_constant_vector(TypeId::kNumeric, "0", numbers.row_count);
  if (nulls) (numbers = flatten_vector(numbers)).nulls = nulls;
  constant = make_constant_vector(TypeId::kNumeric, "1", numbers.row_count);
}

class InListNode final : public ExpressionNode {
 public:
  InListNode(const Expression& expression, const CompilationScope& scope)
      : operand_(compile_expression(expression.arguments.at(0), scope)) {
    if (expression.kind == ExpressionKind::kFunction) {
      set_keys(decode_batch(std::get<std::string>(expression.value)).columns.at(0));
      return;
    }
    std::vector<Value> values;
    for (const Expression& element : std::span(expression.arguments).subspan(1)) {
      if (is_null(element.value)) {
        has_null_element_ = true;
      } else {
        values.push_back(element.value);
      }
    }
    const TypeId type_id = expression.arguments.back().type.id;
    if (values.size() <= kMaxComparedListLength) {
      for (const Value& value : values)
        elements_.push_back(make_constant_vector(type_id, value, 1));
      return;
    }
    // An integer element may be outside the operand's type.
    set_keys(make_vector(is_integer(type_id) ? TypeId::kInt64 : type_id, values));
  }

  Vector evaluate(const Batch& input) override {
    const Vector operand = flatten_vector(operand_->evaluate(input));
    Vector result = keys_.row_count == 0 ? compare_elements(operand) : look_up_keys(operand);
    const bool is_list_empty = elements_.empty() && keys_.row_count == 0;
    result.nulls = is_list_empty ? nullptr : operand.nulls;
    if (!has_null_element_) return result;
    const Mask is_found = get_boolean_mask(result, true);
    result.nulls = make_mask(input.row_count,
                             [found = is_found.get()](size_t row) { return found[row] == 0; });
    return result;
  }

 private:
  void set_keys(const Vector& elements) {
    keys_ = flatten_vector(normalize_keys(elements));
    visit_physical_type(keys_.physical_type, [&]<typename T>() {
      for (const T& key : std::span(keys_.get_values<T>(), keys_.row_count)) {
        if constexpr (std::is_same_v<T, int64_t>) {
          integer_set_.insert(key);
        } else {
          byte_set_.insert(get_bytes(key));
        }
      }
    });
  }

  Vector compare_elements(const Vector& operand) {
    Vector result =
        generate_vector<int64_t>(TypeId::kBool, operand.row_count, [](size_t) { return 0; });
    for (Vector& element : elements_) {
      element.row_count = operand.row_count;
      const Vector matches = flatten_vector(compare_vectors(Comparison::kEqual, operand, element));
      for_each_row(operand.row_count, [output = result.get_values<int64_t>(),
                                       is_equal = matches.get_values<int64_t>()](size_t row) {
        output[row] |= is_equal[row];
      });
    }
    return result;
  }

  [[nodiscard]] Vector look_up_keys(const Vector& operand) const {
    const Vector keys = flatten_vector(normalize_keys(operand));
    return visit_physical_type(keys.physical_type, [&]<typename T>() {
      return map_rows(TypeId::kBool, {&keys, 1}, [this](T key) {
        if constexpr (std::is_same_v<T, int64_t>) {
          return integer_set_.contains(key);
        } else {
          return byte_set_.contains(get_bytes(key));
        }
      });
    });
  }

  NodePointer operand_;
  bool has_null_element_ = false;
  // A short list: one constant vector per element.
  std::vector<Vector> elements_;
  // A long list: the normalized elements, and one set of them.
  Vector keys_;
  absl::flat_hash_set<int64_t> integer_set_;
  absl::flat_hash_set<std::string_view> byte_set_;
};

}  // namespace

Vector compare_vectors(Comparison comparison, Vector left, Vector right) {
  // Every comparison is = or <, with swapped operands or an inverted result.
  if (comparison == Comparison::kGreater || comparison == Comparison::kLessEqual) {
    std::swap(left, right);
  }
  const bool is_equality = comparison == Comparison::kEqual || comparison == Comparison::kNotEqual;
  const int64_t inversion = comparison == Comparison::kNotEqual ||
                            comparison == Comparison::kLessEqual ||
                            comparison == Comparison::kGreaterEqual;
  std::array operands{decode_dictionary(std::move(left)), decode_dictionary(std::move(right))};
  if (operands[0].type_id == TypeId::kNumeric) {
    simplify_nan_comparison(operands[0], operands[1]);
    simplify_nan_comparison(operands[1], operands[0]);
    unify_numerics(operands[0], operands[1]);
  }

  if (const uint32_t row_count = operands[0].row_count; row_count > 1 &&
                                                        operands[0].layout == Layout::kConstant &&
                                                        operands[1].layout == Layout::kConstant) {
    const Vector first =
        compare_vectors(is_equality ? Comparison::kEqual : Comparison::kLess,
                        slice_rows(operands[0], 0, 1), slice_rows(operands[1], 0, 1));
    return make_constant_vector(
        TypeId::kBool, first.is_null(0) ? Value() : Value(*first.get_values<int64_t>() ^ inversion),
        row_count);
  }

  Vector result = visit_order(operands[0], [&]<typename Order>() {
    using T = Order::Operand;
    if constexpr (std::is_same_v<Order, NumericTextOrder>) {
      // The text of a NULL row need not be a number.
      return map_rows(TypeId::kBool, operands, [=](T first, T second) {
        return int64_t{is_equality ? Order::is_equal(first, second)
                                   : Order::is_less(first, second)} ^
               inversion;
      });
    } else if (is_equality) {
      return combine_values<int64_t, T>(
          TypeId::kBool, operands[0], operands[1],
          [=](T first, T second) { return int64_t{Order::is_equal(first, second)} ^ inversion; });
    } else {
      return combine_values<int64_t, T>(
          TypeId::kBool, operands[0], operands[1],
          [=](T first, T second) { return int64_t{Order::is_less(first, second)} ^ inversion; });
    }
  });
  result.nulls = merge_null_masks(operands);
  return result;
}

NodePointer compile_in_list(const Expression& expression, const CompilationScope& scope) {
  return std::make_unique<InListNode>(expression, scope);
}

}  // namespace mpp
