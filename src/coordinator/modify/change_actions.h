#pragma once

// Expresses INSERT, UPDATE, DELETE, MERGE and ON CONFLICT in one form: a join with the target, and
// a list of actions of which each joined row takes the first whose condition is true. C-style code.

#include "coordinator/analysis/postgres_tree.h"
#include "execution/row_claim.h"

extern "C" {
#include "utils/rel.h"
}

namespace mpp {

// A "row" below is a list with one expression per attribute of the target, or null for a dropped
// or generated one.
struct ChangeAction {
  // Null if it is always true.
  Node* condition;
  // Unset for DO NOTHING in a MERGE.
  std::optional<RowAction> kind;
  // The row that kInsert or kUpdate writes.
  List* new_row;
};

struct ChangeActions {
  // Without targets. The expressions below belong to it.
  Query* join;
  // Whether `join` reads the target; a plain INSERT does not.
  bool has_old_rows;
  // NULL for a row without a match.
  Node* locator;
  // Of ChangeAction.
  List* actions;
  // The attribute numbers that an update may change.
  Bitmapset* assigned_columns;
  // ON CONFLICT: the row that was proposed for insertion, with its generated columns.
  List* proposed_row;
};

// `arbiter_columns` are the attribute numbers of a unique key that ON CONFLICT checks.
ChangeActions list_change_actions(const Query& statement, Relation target, List* arbiter_columns);

// For an INSERT: whether it selects from a distributed table, and whether its rows may have an
// order.
bool has_distributed_source(const Query& insert);
bool has_ordered_source(const Query& insert);

// Evaluates `expression`, whose Vars are columns of the target, for `row`.
Node* substitute_row(Node* expression, List* row);

// Returns `row` with the expressions of its stored generated columns.
List* add_generated_columns(Relation target, List* row);

}  // namespace mpp
