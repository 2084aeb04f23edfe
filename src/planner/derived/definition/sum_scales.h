#pragma once

// PostgreSQL gives a sum the largest scale of its values, and a signed sum keeps that of a deleted
// value. A view therefore adds up only values of one scale. A CASE or COALESCE of fixed scales gets
// one stored sum per scale. Any other value gets a hidden key, its scale class.

#include "planner/plan_tree.h"

namespace mpp {

// Returns expressions with fixed scales, of which one equals the CASE or COALESCE `value` in each
// row, and the others are NULL. The result is empty for another value, or if a branch has no fixed
// scale.
std::vector<Expression> split_by_scale(const Expression& value);

// Returns a text: 0 with the scale of the numeric `value`, or else its infinity or NaN.
Expression make_scale_class(const Expression& value);

// Returns the numeric `value` if it is finite, and else NULL.
Expression omit_nonfinite_values(const Expression& value);

// Returns `sum`, or the infinity of `scale_class` if it has one.
Expression restore_infinities(Expression sum, const Expression& scale_class);

}  // namespace mpp
