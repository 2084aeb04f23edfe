#pragma once

// Keeps mpp.read_as_of from restoring a revoked access. A policy, a view or a SECURITY DEFINER
// function can decide by a table of permissions, whose past rows it would read. Functions throw
// Error or PostgresError.

#include "postgres/server.h"

extern "C" {
#include "nodes/parsenodes.h"
}

namespace mpp {

// Throws if a function has changed the current role to one whose privileges its caller lacks.
void check_past_reader(Oid table_oid);

// Throws if the relation has a policy that may read a table, or is a view that may use one table to
// hide the rows of another.
void check_past_access(const RTEPermissionInfo& permission);

}  // namespace mpp
