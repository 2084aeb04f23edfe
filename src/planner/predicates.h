#pragma once

// Logical reasoning about filter expressions.

#include <optional>
#include <vector>

#include "planner/plan_tree.h"

namespace mpp {

// Returns the distinct conjuncts of `filters`, in order. Conjuncts common to all branches of an OR
// are factored out, and a constant operand of a comparison is moved to the right.
std::vector<Expression> split_conjuncts(std::vector<Expression> filters);

// Returns whether `filter` neither raises an error nor passes a row's values to PostgreSQL, so that
// it may run on any row.
bool is_movable_filter(const Expression& filter);
// Returns whether `expression` is a kFunction with one of `names`.
bool is_call(const Expression& expression, std::initializer_list<std::string_view> names);
bool is_never_true(const Expression& filter);
// Returns whether `filter` compares its first argument, a column, with constants.
bool is_constant_comparison(const Expression& filter);
bool is_equality(const Expression& filter);
bool is_column_equality(const Expression& filter);

// Returns whether `filter` cannot be true if all of `columns` are NULL.
bool is_null_rejecting(const Expression& filter, const ColumnSet& columns);

// Returns an error-free filter on `columns` that the OR `filter` implies, if there is one.
std::optional<Expression> derive_disjunction(const Expression& filter, const ColumnSet& columns);

// Returns the constant comparisons that follow from `facts` by their comparisons of two
// columns.
std::vector<Expression> derive_constant_comparisons(std::span<const Expression* const> facts);

}  // namespace mpp
