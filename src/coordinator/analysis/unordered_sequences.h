#pragma once

// A call of nextval() whose rows have no order may run ahead of them, and again after a rollback,
// which only leaves a gap. Such a call counts as volatile, but not as a side effect.

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

// Returns a copy of `expression` in which the calls with a constant sequence are marked in that
// way. It is for the binder only. Throws PostgresError, as does the next function.
Node* mark_unordered_sequences(Node* expression);
// Returns an expression that PostgreSQL can evaluate in place of `node`, if that is marked.
Node* restore_sequence_call(Node* node);
bool is_unordered_sequence(const Node* node);

}  // namespace mpp
