#pragma once

// Gives a clone the defaults, generation expressions and CHECK constraints of its source. They are
// stored as parsed trees: their text would depend on the session's settings, and ALTER TABLE would
// run their functions as the caller. Functions throw Error or PostgresError.

#include "coordinator/time_travel/table_definition.h"

namespace mpp {

// Returns whether the column had a collation that has been dropped.
bool has_lost_collation(const ColumnDefinition& column);

// Returns the tree of `text` for the clone `table_oid`. Throws if it uses a dropped object.
Node* restore_expression(const std::string& text, Oid table_oid, const TableDefinition& source);

// Replaces the default or generation expression of a column.
void store_column_expression(Oid table_oid, AttrNumber column_number, Node* expression);

// Returns whether the current user can evaluate `expression` without lending privileges to
// `owner_oid`.
bool is_trusted_expression(Node* expression, Oid owner_oid);

// With `needs_validation`, throws if a row violates the constraint. An untrusted `expression` is
// evaluated as `owner_oid`, or stays NOT VALID if the current user could exploit that.
void add_check(Oid table_oid, const ConstraintDefinition& constraint, Node* expression,
               bool needs_validation, Oid owner_oid);

}  // namespace mpp
