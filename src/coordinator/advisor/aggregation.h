#pragma once

// The aggregations of a query as PostgreSQL expressions, from which SQL text can be generated.
// They only suggest views. Whether a view is valid and matches is decided by the code that decides
// it for a real one.

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

struct AggregateCall {
  std::string_view name;
  // Both may be null.
  Node* argument = nullptr;
  Node* filter = nullptr;
};

// A Var refers to tables[varno - 1]. A Param stands for any other input: a parameter, a subquery,
// or a column of something that no view can replace.
struct Aggregation {
  // The inner-joined tables that a view may have. A table can occur twice.
  std::vector<Oid> tables;
  // The conjuncts of WHERE and of the inner joins.
  std::vector<Node*> filters;
  // What else must be computable from a view's keys: the grouping keys, the conditions of outer
  // joins, and the arguments of aggregates that cannot be stored.
  std::vector<Node*> key_values;
  std::vector<AggregateCall> aggregates;
  // HAVING or an enclosing query may exclude rows before the aggregates' arguments are evaluated.
  bool may_exclude_groups = false;
};

// Includes those of subqueries and CTEs. Throws Error or PostgresError.
std::vector<Aggregation> list_aggregations(Query* query);

}  // namespace mpp
