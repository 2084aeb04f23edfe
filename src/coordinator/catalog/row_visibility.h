#pragma once

// Tells whether a statement works with rows or values that the current role cannot select itself.
// C-style code.

#include "postgres/server.h"

struct EState;
struct RelationData;

namespace mpp {

// Returns whether the role has the SELECT privilege on the whole table, and no policy applies.
bool can_read_all_rows(Oid relation_oid);
// The same for any role. The table's owner counts even if its policies apply to it.
bool can_role_read_table(Oid role_oid, RelationData* table);

// Returns whether the statement names a table with row security, a security_barrier view, or
// another role's materialized view, which is a barrier if it is incremental.
bool has_row_barrier(const EState& executor);

// Returns whether the statement may contain expressions that another role has written: those of
// views, policies, rules and column defaults.
bool has_stored_expressions(const EState& executor);

}  // namespace mpp
