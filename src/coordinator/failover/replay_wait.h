#pragma once

// Makes a statement on a standby see every commit that was acknowledged before the client sent it.
// All functions do nothing on a coordinator, and report errors with ereport.

#include <absl/functional/function_ref.h>

#include <string_view>

#include "postgres/server.h"

struct PlannedStmt;
struct Query;

namespace mpp {

// Makes PostgreSQL call the object access hook at the next lookup of a name or a cached plan. That
// is the only hook that precedes a statement's locks and its reads of the catalog.
void request_name_lookup_hook();
// For that hook. It is unknown yet whether the statement needs stored data, so this waits only
// briefly for a standby that is stalled, and raises no error then.
void await_replay_before_lookup();

// Returns the result of `plan_query`, and records in it whether `query` may be exempt from the
// wait.
PlannedStmt* plan_with_replay_exemption(Query* query, absl::FunctionRef<PlannedStmt*()> plan_query);

// These wait until the standby is current, and then advance the statement's snapshot. They exempt
// status queries.
void await_replay_before_query(const PlannedStmt& plan);
void await_replay_before_function(Oid function_oid);
void await_replay_before_utility(PlannedStmt* plan);

// Called while an error is sent to the client. Throws another Error if that one may be the result
// of a lookup in an old catalog. It reads no catalog, and leaves work for finish_error_check().
void check_error_is_current(std::string_view sqlstate);
// Called before ReadyForQuery.
void finish_error_check();

// Called when a transaction has ended.
void reset_replay_wait();

}  // namespace mpp
