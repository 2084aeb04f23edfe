#include "planner/derived/matching/aggregate_derivation.h"

#include <absl/strings/ascii.h>

#include "planner/derived/definition/sum_scales.h"
#include "planner/derived/matching/implication.h"
#include "planner/expression_constructors.h"
#include "planner/predicates.h"
#include "planner/value_identity.h"

namespace mpp {
namespace {

using enum AggregateFunction;
using Filters = std::vector<Expression>;

// Each branch of a CASE repeats the conditions of all earlier ones, which takes quadratic time.
constexpr size_t kMaxTermFilterCount = 100;

// Precondition: has_fixed_scale(value).
bool can_be_nan(const Expression& value) {
  return value.type.id == TypeId::kNumeric && value.kind != ExpressionKind::kConstant &&
         !is_widening_cast(value);
}

Expression make_numeric_call(std::string name, Expression left, Expression right) {
  return make_function(std::move(name), kNumericType,
                       {make_numeric_cast(std::move(left)), make_numeric_cast(std::move(right))});
}

// All arguments are results of ViewMapping::convert_to_pattern().
class AggregateDerivation {
 public:
  explicit AggregateDerivation(const ViewMapping& mapping)
      : mapping_(mapping), pattern_(mapping.get_pattern()) {}

  [[nodiscard]] std::optional<SignedTerm> derive_row_count(const Filters& filters) const {
    return find_stored_term({kCountRows, std::nullopt, filters});
  }

  // The branches of a CASE or COALESCE get terms of their own, because their scales may differ.
  bool append_terms(AggregateFunction function, const Expression& value, Filters filters,
                    std::vector<SignedTerm>& terms) const {
    if (filters.size() > kMaxTermFilterCount) return false;
    if (value.kind == ExpressionKind::kConstant && is_null(value.value)) return true;
    std::optional<SignedTerm> term =
        function == kCount ? derive_count(value, filters) : derive_sum(value, filters);
    if (term) {
      terms.push_back(std::move(*term));
      return true;
    }
    if (append_scale_terms(value, filters, terms)) return true;
    const std::vector<Expression>& arguments = value.arguments;
    if (value.kind == ExpressionKind::kCoalesce && arguments.size() == 2) {
      return append_coalesced_terms(arguments[0], arguments[1], filters, terms);
    }
    if (value.kind != ExpressionKind::kCase) return false;
    for (size_t index = 0; index + 1 < arguments.size(); index += 2) {
      filters.push_back(arguments[index]);
      if (!append_terms(function, arguments[index + 1], split_conjuncts(filters), terms))
        return false;
      filters.back() = make_not(make_coalesce(arguments[index], make_boolean(false)));
    }
    return append_terms(function, arguments.back(), std::move(filters), terms);
  }

  [[nodiscard]] std::optional<DerivedAggregate> derive_selection(
      const BlockAggregate& aggregate) const {
    std::optional<Filters> filters;
    if (const PatternColumn* column = find_stored_column(aggregate, filters)) {
      return {{.selection = {{aggregate.function, column->reference, std::move(*filters),
                              aggregate.collation}},
               .is_stored_selection = true}};
    }
    filters = derive_remaining_filters(aggregate.filters, {});
    std::optional<Expression> argument = mapping_.derive_from_keys(*aggregate.argument);
    if (!filters || !argument) return std::nullopt;
    return {{.selection = {{aggregate.function, std::move(argument), std::move(*filters),
                            aggregate.collation}}}};
  }

 private:
  // Returns the conjuncts on keys that turn the rows of `stored_filters` into those of `filters`.
  [[nodiscard]] std::optional<Filters> derive_remaining_filters(
      const Filters& filters, const Filters& stored_filters) const {
    for (const Expression& filter : stored_filters) {
      if (!contains_equivalent(filters, filter)) return std::nullopt;
    }
    Filters remaining;
    for (const Expression& filter : filters) {
      if (is_implied(filter, stored_filters) || is_implied(filter, pattern_.filters)) continue;
      std::optional<Expression> derived = mapping_.derive_from_keys(filter);
      if (!derived) return std::nullopt;
      remaining.push_back(std::move(*derived));
    }
    return remaining;
  }

  const PatternColumn* find_stored_column(const BlockAggregate& aggregate,
                                          std::optional<Filters>& remaining_filters) const {
    for (const PatternColumn& column : pattern_.columns) {
      if (!column.aggregate || column.aggregate->function != aggregate.function ||
          column.aggregate->collation != aggregate.collation ||
          (aggregate.argument &&
           !are_equivalent(*column.aggregate->argument, *aggregate.argument))) {
        continue;
      }
      remaining_filters = derive_remaining_filters(aggregate.filters, column.aggregate->filters);
      if (remaining_filters) return &column;
    }
    return nullptr;
  }

  [[nodiscard]] std::optional<SignedTerm> find_stored_term(const BlockAggregate& aggregate) const {
    std::optional<Filters> filters;
    const PatternColumn* column = find_stored_column(aggregate, filters);
    if (column == nullptr) return std::nullopt;
    if (aggregate.function != kSum) return {{std::move(*filters), column->reference}};
    SignedTerm term{std::move(*filters), pattern_.columns[column->count_index].reference,
                    column->reference};
    if (column->nan_count_index)
      term.nan_count = pattern_.columns[*column->nan_count_index].reference;
    if (column->scale_class_index) {
      term.scale_class = pattern_.columns[*column->scale_class_index].reference;
      term.sum = restore_infinities(column->reference, *term.scale_class);
    }
    return term;
  }

  // Returns false, with no effect, unless the view stores a sum for each scale of `value`.
  bool append_scale_terms(const Expression& value, const Filters& filters,
                          std::vector<SignedTerm>& terms) const {
    std::vector<SignedTerm> scale_terms;
    for (const Expression& part : split_by_scale(value)) {
      std::optional<SignedTerm> term = find_stored_term({kSum, part, filters});
      if (!term) return false;
      scale_terms.push_back(std::move(*term));
    }
    std::ranges::copy(scale_terms, std::back_inserter(terms));
    return !scale_terms.empty();
  }

  // Restricts `term` to the rows in which `value` is not NULL, and returns its derivation.
  std::optional<Expression> derive_strict_operand(const Expression& value, SignedTerm& term) const {
    std::optional<Expression> derived = mapping_.derive_from_keys(value);
    if (derived && !mapping_.is_never_null(value)) {
      term.filters.push_back(make_not(make_is_null(*derived)));
    }
    return derived;
  }

  [[nodiscard]] std::optional<SignedTerm> derive_count(const Expression& value,
                                                       const Filters& filters) const {
    if (std::optional<SignedTerm> term = derive_row_count(filters);
        term && (mapping_.is_never_null(value) || derive_strict_operand(value, *term))) {
      return term;
    }
    const std::optional<SignedTerm> term = find_stored_term({kCount, value, filters});
    return term ? term : derive_sum(value, filters);
  }

  // A term without a sum stands for the value 1.
  [[nodiscard]] std::optional<SignedTerm> multiply_term(std::optional<SignedTerm> term,
                                                        const Expression& factor) const {
    if (!term || !has_fixed_scale(factor)) return std::nullopt;
    const std::optional<Expression> derived = derive_strict_operand(factor, *term);
    if (!derived) return std::nullopt;
    term->sum = make_numeric_call("numeric_mul", term->sum.value_or(term->count), *derived);
    if (!can_be_nan(factor)) return term;
    const Expression nan = make_numeric("NaN");
    term->sum_filters.push_back(make_comparison(Comparison::kNotEqual, *derived, nan));
    term->nan_count = make_conditional(make_comparison(Comparison::kEqual, *derived, nan),
                                       term->count, term->nan_count.value_or(make_int64(0)));
    return term;
  }

  // The rows in which `first` is NULL are all rows minus those that its term counts.
  bool append_coalesced_terms(const Expression& first, const Expression& second,
                              const Filters& filters, std::vector<SignedTerm>& terms) const {
    std::optional<SignedTerm> present = derive_sum(first, filters);
    std::optional<SignedTerm> absent = derive_row_count(filters);
    if (!present || !absent) return false;
    Expression present_count =
        make_conditional(make_and(present->filters), present->count, make_int64(0));
    absent->count = make_function("int8mi", kInt64Type, {absent->count, std::move(present_count)});
    absent = multiply_term(std::move(absent), second);
    if (!absent) return false;
    terms.push_back(std::move(*present));
    terms.push_back(std::move(*absent));
    return true;
  }

  // Equal counts mean that both operands are NULL in the same rows.
  [[nodiscard]] std::optional<SignedTerm> derive_addition(const Expression& value,
                                                          const Filters& filters) const {
    std::optional<SignedTerm> left = derive_sum(value.arguments[0], filters);
    if (!left || left->scale_class) return std::nullopt;
    std::optional<SignedTerm> right = derive_sum(value.arguments[1], filters);
    if (!right || right->scale_class || left->count != right->count ||
        left->filters != right->filters)
      return std::nullopt;
    // The sum of a row with only NaNs is NULL.
    const auto replace_null = [](const Expression& sum) {
      return make_coalesce(make_numeric_cast(sum), make_numeric("0"));
    };
    left->sum = make_numeric_call(value.text, replace_null(*left->sum), replace_null(*right->sum));
    std::ranges::move(right->sum_filters, std::back_inserter(left->sum_filters));
    if (right->nan_count) {
      left->nan_count = left->nan_count ? make_function("int8pl", kInt64Type,
                                                        {*left->nan_count, *right->nan_count})
                                        : *right->nan_count;
    }
    return left;
  }

  // Integer arithmetic is not distributed over a sum, since that would lose its overflow errors.
  [[nodiscard]] std::optional<SignedTerm> derive_sum(const Expression& value,
                                                     const Filters& filters) const {
    if (auto term = find_stored_term({kSum, value, filters})) return term;
    if (auto term = multiply_term(derive_row_count(filters), value)) return term;
    if (is_widening_cast(value)) return derive_sum(value.arguments[0], filters);
    if (is_call(value, {"numeric_add", "numeric_sub"})) return derive_addition(value, filters);
    // A factor cannot be moved out of a sum of rounded products.
    if (!is_call(value, {"numeric_mul"}) || !has_small_fixed_scale(value)) return std::nullopt;
    for (const size_t side : {0, 1}) {
      auto term =
          multiply_term(derive_sum(value.arguments[side], filters), value.arguments[1 - side]);
      if (term) return term;
    }
    return std::nullopt;
  }

  const ViewMapping& mapping_;
  const ViewPattern& pattern_;
};

}  // namespace

std::optional<DerivedAggregate> derive_aggregate(const ViewMapping& mapping,
                                                 const BlockAggregate& aggregate) {
  BlockAggregate converted = aggregate;
  if (aggregate.argument) converted.argument = mapping.convert_to_pattern(*aggregate.argument);
  for (Expression& filter : converted.filters) filter = mapping.convert_to_pattern(filter);
  const AggregateDerivation derivation(mapping);
  DerivedAggregate derived;
  if (aggregate.function == kCountRows) {
    std::optional<SignedTerm> term = derivation.derive_row_count(converted.filters);
    if (term) return DerivedAggregate{{std::move(*term)}};
  } else if (aggregate.function == kCount || aggregate.function == kSum) {
    if (derivation.append_terms(aggregate.function, *converted.argument, converted.filters,
                                derived.terms)) {
      return derived;
    }
  } else if (contains(std::array{kMin, kMax, kAnyValue}, aggregate.function)) {
    return derivation.derive_selection(converted);
  }
  return std::nullopt;
}

}  // namespace mpp
