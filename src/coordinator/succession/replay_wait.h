#pragma once

// Makes a statement on a standby see every commit that was acknowledged before the client sent it.
// All functions do nothing on a coordinator, and report errors with ereport.

#include "postgres/server.h"

struct PlannedStmt;

namespace mpp {

// Makes PostgreSQL call the object access hook at the next lookup of a name or a cached plan. That
// is the only hook that precedes a statement's locks and its reads of the catalog.
void request_name_lookup_hook();
// For that hook. It is unknown yet whether the statement needs stored data, so this waits only
// briefly for a standby that is stalled, and raises no error then.
void await_replay_before_lookup();

// These wait until the standby is current, and then advance the statement's snapshot. They exempt
// status queries.
void await_replay_before_query(const PlannedStmt& plan);
void await_replay_before_function(Oid function_oid);
void await_replay_before_utility(PlannedStmt* plan);

// Called when a transaction has ended.
void reset_replay_wait();

}  // namespace mpp
