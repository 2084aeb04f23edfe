#pragma once

// SQL promises an order only for ORDER BY, but PostgreSQL's executor also keeps the order of a
// sorted subquery, of VALUES, of a function's rows and of the branches of UNION ALL, and users rely
// on it. The binder states such an order as sort keys before a rewrite loses it, and sorts by them
// afterwards. The optimizer drops the sort if no limit or client reads its rows.

#include "coordinator/query/binder/plan_builder.h"

namespace mpp {

// Returns the keys by which the engine itself keeps the rows of `node` sorted, if there are any.
std::vector<SortKey> get_output_order(PlanNode& node);

// Each level includes the orders of those before it, and can cost more to restore.
enum class OrderLevel : uint8_t {
  // Sorts, and a UNION ALL with a branch that is sorted or has one row.
  kSorts,
  // VALUES and PostgreSQL sources.
  kSources,
  // The left input of a join.
  kJoins,
  // Any UNION ALL, and the rows of a function whose input has no order.
  kAll,
};

// Returns the keys that sort the rows of `node` as PostgreSQL emits them, or nothing if no order of
// `level` applies. Adds the columns that these keys need to `node`.
std::vector<SortKey> define_row_order(QueryPlan& plan, PlanNode& node, OrderLevel level);

// Extends `order`, unless it is empty, so that no two rows of `node` tie. Call this before an
// operator makes several rows of each, which must stay together.
void break_ties(QueryPlan& plan, PlanNode& node, std::vector<SortKey>& order);

// Extends `order` by those of `columns` that `node` has, so that only rows that are equal in all of
// them tie. The order is the same in every execution, but has no meaning in SQL.
// The rows that a function returns for one input row stay together and keep their order.
void append_value_order(QueryPlan& plan, PlanNode& node, std::vector<ColumnId> columns,
                        std::vector<SortKey>& order);

// Adds a sort to `node` unless `order` is empty or is its order already.
void restore_order(PlanNode& node, const std::vector<SortKey>& order);

}  // namespace mpp
