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

// Returns the order of the UNION ALL `node`: the number of the branch, and then the keys that
// `define_keys` returns for each branch's index, which are NULL in the other branches.
std::vector<SortKey> define_branch_order(
    QueryPlan& plan, PlanNode& node, absl::FunctionRef<std::vector<SortKey>(size_t)> define_keys);

// Extends `order`, unless it is empty, so that no two rows of `node` tie. Call this before an
// operator makes several rows of each, which must stay together.
void break_ties(QueryPlan& plan, PlanNode& node, std::vector<SortKey>& order);

// Adds a sort to `node` unless `order` is empty or is its order already.
void restore_order(PlanNode& node, const std::vector<SortKey>& order);

}  // namespace mpp
