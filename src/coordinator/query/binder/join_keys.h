#pragma once

// Hash join keys for the equalities that the engine evaluates as calls, such as those of ranges,
// composite types and nondeterministic collations. Functions throw PostgresError.

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

// Returns whether `node` is a strict equality by which PostgreSQL can hash or merge, and whose
// operands may be evaluated twice. Its result is NULL only if an operand is.
bool is_joinable_equality(Node* node);

// Returns whether the operands of `equality`, a condition of `query`, can be from different inputs
// of a join.
bool may_compare_join_inputs(const OpExpr& equality, const Query& query);

// Returns one expression for each operand. Both have the same native type, are equal if `equality`
// holds, and are NULL if their operand is. Returns NIL if the operands can only be sorted.
// Precondition: is_joinable_equality(equality).
List* make_join_keys(const OpExpr& equality);

}  // namespace mpp
