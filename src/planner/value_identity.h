#pragma once

// Values of some types are equal without being identical: 1.0 and 1.00, 0 and -0, '1 month' and
// '30 days', 'a' and 'a '. A rewrite may let one such value stand for another only in a comparison.

#include "planner/plan_tree.h"

namespace mpp {

// Returns whether an expression can distinguish two equal values of `type`.
bool has_distinguishable_equals(Type type);

// Returns whether `value` converts an integer to a wider one or to a numeric.
bool is_widening_cast(const Expression& value);

// Returns the scale of the numbers if has_fixed_scale() holds.
std::optional<int64_t> find_fixed_scale(const Expression& value);
// Returns whether each result is NULL, NaN or a finite number, and all numbers have one scale.
// Otherwise the scale of a deleted value would remain in a sum: 1.5 + 2.000 - 2.000 is 1.500.
bool has_fixed_scale(const Expression& value);
// Returns whether it also has at most 1,000 decimal places, the limit of numeric(p, s). PostgreSQL
// rounds only products with far more.
bool has_small_fixed_scale(const Expression& value);

// Returns whether any two equal results of `value` are identical.
bool are_equal_values_identical(const Expression& value);

// Returns whether the result of `expression` can change if a column has another, equal value.
bool distinguishes_equal_values(const Expression& expression);

// Returns an expression whose results are equal only for identical values of `value`. It is `value`
// itself unless has_distinguishable_equals() holds for its type.
Expression get_identity_key(Expression value);

// Returns `grouping` over `input`, with keys that group the rows which are identical in `columns`.
// It has no group if `input` has no row.
PlanNode group_identical_rows(QueryPlan& plan, PlanNode input, std::span<const ColumnId> columns,
                              AggregateOperator grouping = {});

}  // namespace mpp
