#pragma once

// The setting mpp.read_as_of. A transaction's first query fixes its value, so that all cursors and
// functions of that transaction read one snapshot. All functions report errors with ereport.

#include "postgres/server.h"

extern "C" {
#include "executor/execdesc.h"
#include "nodes/pathnodes.h"
}

namespace mpp {

void define_time_travel_settings();

// These four keep the planner from relying on constraints and partitions that the past rows lack.
// They run before a statement is planned, once its views are expanded, for each of its tables, and
// on its plan.
void prepare_past_planning();
void check_past_groupings(Query* statement);
void hide_current_constraints(const Query& query, Oid table_oid, RelOptInfo* table);
void check_past_plan(PlannedStmt* plan);

// Makes the transaction read-only if the setting is set. Called before a function can run, since a
// PL/pgSQL expression calls one without a query.
void prevent_past_writes();

// These two run before each statement. They select the transaction's snapshot, and refuse writes
// and tables without history.
void prepare_past_query(QueryDesc& query);
void prepare_past_utility(Node* statement);

}  // namespace mpp
