#include "planner/derived/matching/implication.h"

#include "planner/predicates.h"
#include "planner/value_identity.h"

namespace mpp {
namespace {

using enum ExpressionKind;
using enum Comparison;

bool is_commutative(const Expression& call) {
  constexpr std::string_view kNames[] = {"numeric_add", "numeric_mul", "int2pl", "int2mul",
                                         "int4pl",      "int4mul",     "int8pl", "int8mul"};
  return call.kind == kFunction && contains(kNames, call.text);
}

// `order` is the result of compare_values().
bool satisfies_comparison(int order, Comparison comparison) {
  const bool results[] = {order == 0, order != 0, (order < 0), order <= 0, (order > 0), order >= 0};
  return results[static_cast<size_t>(comparison)];
}

// Returns whether `filter` compares its first argument with constants that are not NULL.
bool has_constant_operands(const Expression& filter) {
  return (filter.kind == kCompare || filter.kind == kInList) &&
         std::ranges::all_of(std::span(filter.arguments).subspan(1), [](const Expression& operand) {
           return operand.kind == kConstant && !is_null(operand.value);
         });
}

int compare_constants(const Expression& left, const Expression& right) {
  return compare_values(left.type.id, left.value, right.value);
}

bool is_upper_bound(Comparison comparison) {
  return comparison == kLess || comparison == kLessEqual;
}

// Precondition: has_constant_operands() holds for both, and their first arguments are equivalent.
bool implies_comparison(const Expression& premise, const Expression& conclusion) {
  const Comparison expected = conclusion.kind == kInList ? kEqual : conclusion.comparison;
  if (premise.kind == kInList || premise.comparison == kEqual) {
    return std::ranges::all_of(std::span(premise.arguments).subspan(1), [&](const auto& value) {
      poll_interrupts();
      return std::ranges::any_of(
          std::span(conclusion.arguments).subspan(1), [&](const auto& bound) {
            return satisfies_comparison(compare_constants(value, bound), expected);
          });
    });
  }
  if (premise.comparison == kNotEqual || expected == kEqual) return false;
  const bool is_upper = is_upper_bound(premise.comparison);
  if (expected != kNotEqual && is_upper != is_upper_bound(expected)) return false;
  const int order = compare_constants(premise.arguments[1], conclusion.arguments[1]);
  if (order != 0) return (order < 0) == is_upper;
  return !satisfies_comparison(0, premise.comparison) || satisfies_comparison(0, expected);
}

bool implies_filter(const Expression& premise, const Expression& conclusion) {
  if (are_equivalent(premise, conclusion)) return true;
  if (premise.kind == kAnd) return is_implied(conclusion, premise.arguments);
  if (premise.kind == kOr) {
    return std::ranges::all_of(premise.arguments, [&](const Expression& branch) {
      return is_implied(conclusion, {&branch, 1});
    });
  }
  if (conclusion.kind == kNot && conclusion.arguments[0].kind == kIsNull) {
    const Expression& operand = conclusion.arguments[0].arguments[0];
    return operand.kind == kColumn && is_null_rejecting(premise, {operand.column_id});
  }
  return has_constant_operands(premise) && has_constant_operands(conclusion) &&
         are_equivalent(premise.arguments[0], conclusion.arguments[0]) &&
         implies_comparison(premise, conclusion);
}

}  // namespace

bool are_equivalent(const Expression& left, const Expression& right) {
  if (left.kind != right.kind) return false;
  if (left.kind == kColumn) return left.column_id == right.column_id;
  if (left.kind == kConstant && is_integer(left.type.id)) {
    return is_integer(right.type.id) && left.value == right.value;
  }
  if (left.kind == kConstant && is_float(left.type.id)) return left == right;
  if (left.type.id != right.type.id || left.text != right.text || left.value != right.value) {
    return false;
  }
  poll_interrupts();
  if (left.comparison == right.comparison &&
      std::ranges::equal(left.arguments, right.arguments, are_equivalent)) {
    return true;
  }
  const bool may_be_swapped = left.kind == kCompare
                                  ? left.comparison == commute_comparison(right.comparison)
                                  : is_commutative(left);
  return may_be_swapped && are_equivalent(left.arguments[0], right.arguments[1]) &&
         are_equivalent(left.arguments[1], right.arguments[0]);
}

bool contains_equivalent(std::span<const Expression> expressions, const Expression& expression) {
  return std::ranges::any_of(
      expressions, [&](const Expression& element) { return are_equivalent(element, expression); });
}

bool is_implied(const Expression& conclusion, std::span<const Expression> conjuncts) {
  poll_interrupts();
  const auto is_part_implied = [&](const Expression& part) { return is_implied(part, conjuncts); };
  if (conclusion.kind == kAnd) return std::ranges::all_of(conclusion.arguments, is_part_implied);
  return std::ranges::any_of(
             conjuncts,
             [&](const Expression& premise) { return implies_filter(premise, conclusion); }) ||
         (conclusion.kind == kOr && std::ranges::any_of(conclusion.arguments, is_part_implied));
}

bool ColumnClasses::add_equality(const Expression& filter) {
  if (!is_column_equality(filter)) return false;
  const Expression& left = filter.arguments[0];
  const Expression& right = filter.arguments[1];
  const bool depends_on_modifier =
      left.type.id == TypeId::kNumeric || left.type.id == TypeId::kBpchar;
  if (left.column_id == right.column_id || has_distinguishable_equals(left.type) ||
      (depends_on_modifier && left.type.modifier != right.type.modifier)) {
    return false;
  }
  const ColumnId first = get_representative(left.column_id);
  const ColumnId second = get_representative(right.column_id);
  if (first != second) parents_[std::max(first, second)] = std::min(first, second);
  return true;
}

ColumnId ColumnClasses::get_representative(ColumnId column_id) const {
  const auto parent = parents_.find(column_id);
  return parent == parents_.end() ? column_id : get_representative(parent->second);
}

}  // namespace mpp
