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

// These two keep the planner from relying on constraints and partition bounds, which past rows may
// violate. The first runs before a statement is planned, and the second for each of its tables.
void prepare_past_planning();
void hide_current_constraints(Oid table_oid, RelOptInfo* table);

// These two run before each statement. They select the transaction's snapshot, and refuse writes
// and tables without history.
void prepare_past_query(QueryDesc& query);
void prepare_past_utility(Node* statement);

// Called at the end of each transaction.
void reset_time_travel();

}  // namespace mpp
