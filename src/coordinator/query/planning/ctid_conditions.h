#pragma once

#include "postgres/server.h"

struct PlannedStmt;
struct PlannerInfo;
struct Query;
struct RelOptInfo;

namespace mpp {

// If `query` reads the ctid of a distributed table, passes the operands of its comparisons of tids
// through mpp.check_ctid_bound. C-style code.
void guard_ctid_conditions(::Query* query);

// The same for the query level of `table`, into which PostgreSQL has inlined functions and
// subqueries. Precondition: it has not yet distributed the level's conditions. C-style code.
void guard_inlined_ctid_conditions(::PlannerInfo* root, const ::RelOptInfo& table);

// Returns whether the statement or one of its views names the ctid of a distributed table. Throws
// PostgresError.
bool selects_distributed_ctid(const ::PlannedStmt& statement);

}  // namespace mpp
