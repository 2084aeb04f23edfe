#pragma once

// Joins a plan with a subquery that refers to its columns, without a per-row evaluation. References
// to the columns of queries further out remain, and are removed when those are joined in turn. Both
// functions replace `outer` by the result, or throw UnsupportedQuery.

#include <optional>

#include "coordinator/query/binder/plan_builder.h"

namespace mpp {

// Precondition: `join` is an inner, left, semi, anti or mark join.
void join_dependent_plan(QueryPlan& plan, PlanNode& outer, PlanNode inner, JoinOperator join);

// Returns the value of the scalar subquery `inner`, whose result is `column_id`. Rows of `outer`
// for which `guard` is not true do not use the value, and raise no error.
Expression join_scalar_subquery(QueryPlan& plan, PlanNode& outer, PlanNode inner,
                                ColumnId column_id, std::optional<Expression> guard);

// If ordinary data can cause an error in `inner`, makes its references to `outer` NULL for the rows
// in which `guard` is not true. The subquery then neither computes with nor matches those rows.
// Without such references, it gets no input unless `guard` is true for some row.
void guard_subquery(QueryPlan& plan, PlanNode& outer, PlanNode& inner, const Expression& guard);

}  // namespace mpp
