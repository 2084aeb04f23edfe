#pragma once

#include <optional>

#include "planner/plan_tree.h"

namespace mpp {

inline constexpr Type kInt32Type{TypeId::kInt32};
inline constexpr Type kInt64Type{TypeId::kInt64};
inline constexpr Type kFloat64Type{TypeId::kFloat64};
inline constexpr Type kNumericType{TypeId::kNumeric};
inline constexpr Type kTextType{TypeId::kText};

inline Expression make_null(Type type) { return make_constant({}, type); }
inline Expression make_boolean(bool value) { return make_constant(int64_t{value}, kBoolType); }
inline Expression make_int64(int64_t value) { return make_constant(value, kInt64Type); }
inline Expression make_float64(double value) { return make_constant(value, kFloat64Type); }
inline Expression make_numeric(std::string text) {
  return make_constant(std::move(text), kNumericType);
}

Expression make_not(Expression argument);
Expression make_is_null(Expression argument);
Expression make_and(std::vector<Expression> conjuncts);
Expression make_coalesce(Expression first, Expression second);
// Returns conjuncts for IS NOT DISTINCT FROM that can be hash keys. Precondition: the types are
// comparable.
std::vector<Expression> make_null_safe_keys(Expression left, Expression right);
// `value` is an integer or a numeric.
Expression make_numeric_cast(Expression value);
// CASE WHEN `condition` THEN `result` ELSE `otherwise` END; the default is NULL.
Expression make_conditional(Expression condition, Expression result,
                            std::optional<Expression> otherwise = std::nullopt);

// Returns the aggregate `function` of two consecutive sets of rows, given that of each set, which
// is NULL if the set is empty. Precondition: `function` is at most kAnyValue.
Expression combine_aggregates(AggregateFunction function, const Expression& earlier,
                              const Expression& later);

}  // namespace mpp
