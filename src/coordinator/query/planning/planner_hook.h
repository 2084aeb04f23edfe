#pragma once

// The stages of PostgreSQL's planner hooks that distribute queries. They report errors with
// ereport.

#include "postgres/hook_calls.h"

extern "C" {
#include "executor/execdesc.h"
#include "nodes/pathnodes.h"
}

namespace mpp {

// Plans a query that the data nodes can run as a whole. Otherwise replaces the parts that they can
// run, and lets the next stage plan the rest.
PlannedStmt* plan_distributed_query(PlannerCall call, PlannerStage next_stage);
// Returns plan_without_speculation() for `query`, a part of `statement`. The plan omits the
// partitions and children that `statement` does not have, and keeps those of the subplan
// `query_fields`. Throws PostgresError.
PlannedStmt* plan_repetition(const Query* query, ParamListInfo parameters,
                             const PlannedStmt& statement, const List* query_fields);

// Calls DetachingPartitions::visit_table() while plan_repetition() runs.
void check_repeated_partitions(PlannerInfo* root, Oid table_oid, RelOptInfo* relation);
// Replaces the paths of a distributed table or subquery with a scan on the data nodes.
void add_engine_path(PlannerInfo* root, RelOptInfo* relation, RangeTblEntry* entry);
// Makes `query` run without parallel workers if one of its functions could read a distributed table
// there after the transaction has written. Called before ExecutorRun.
void avoid_workers_after_write(QueryDesc* query);
// Called from _PG_init.
void initialize_queries();

}  // namespace mpp
