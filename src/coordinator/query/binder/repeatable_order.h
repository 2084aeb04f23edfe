#pragma once

// A statement may run a stable function or a correlated scan again, and relies on getting the same
// rows in the same order. The engine's rows arrive in any order, so the binder sorts them as nested
// loops over tables that are sorted by value would emit them. That includes every order that
// PostgreSQL's executor keeps; see implied_order.h.

#include "coordinator/query/binder/plan_builder.h"

namespace mpp {

// Appends those `keys` whose columns `order` does not have.
void append_keys(std::vector<SortKey>& order, const std::vector<SortKey>& keys);

// Extends `order` so that only rows of `node` that are equal in all `columns` tie. Ignores the
// columns that `node` does not have, and adds to it those that the keys need.
void append_repeatable_order(QueryPlan& plan, PlanNode& node, const std::vector<ColumnId>& columns,
                             std::vector<SortKey>& order);

// Sorts `node` by that order.
void sort_repeatably(QueryPlan& plan, PlanNode& node, const std::vector<ColumnId>& columns);

// Sorts `node` by the part of that order that its operators determine. Call this before a subquery
// is joined, which can move the operators that are not repeatable into a shared plan.
void preserve_loop_order(QueryPlan& plan, PlanNode& node, const std::vector<ColumnId>& columns);

// Returns whether `node` can stream far more rows than its inputs have, as a series or a cross join
// does. A reader of only its first rows cannot wait for all of them.
bool multiplies_rows(PlanNode& node);

}  // namespace mpp
