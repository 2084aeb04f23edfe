#pragma once

// Finds the expressions that PostgreSQL's executor would evaluate after it has returned the first
// row of a query. That excludes the input of a sort or an aggregate, uncorrelated subqueries, index
// conditions and unused columns. Functions throw PostgresError.

#include <vector>

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

struct StreamedExpressions {
  // These decide which rows are returned.
  std::vector<Node*> conditions;
  // These compute only the columns of a returned row.
  std::vector<Node*> columns;
};

// The values of `branch_targets`, which are TargetEntries of UNION ALL branches, are ignored where
// they reach the result columns `operand_numbers`, because the session computes them again.
struct DeferredTargets {
  List* branch_targets = NIL;
  List* operand_numbers = NIL;
};

void add_streamed_expressions(Query* query, const DeferredTargets& deferred,
                              StreamedExpressions& expressions);

// Returns whether `clause` compares an indexed column of the table with a value that an index scan
// of a heap table would compute only once. C-style code.
bool is_index_condition(Node* clause, Oid relation_oid);

}  // namespace mpp
