#pragma once

// Holds back every row, row count, notice and error of a statement until the standby has confirmed
// that this server is still the coordinator, and its disk is known to be current. The check is in
// the function that writes protocol messages to the client, so no execution path can bypass it.

#include "postgres/server.h"

struct PlannedStmt;

namespace mpp {

// Called from _PG_init.
void install_result_gate();

// The remaining functions are stages of PostgreSQL's hooks, and report errors with ereport. The
// first three are called after the statement has taken its snapshot.
void request_query_confirmation(const PlannedStmt& plan);
void request_function_confirmation(Oid function_oid);
void request_utility_confirmation(PlannedStmt* plan);
void await_confirmation_before_commit();
void note_confirmed_commit();

}  // namespace mpp
