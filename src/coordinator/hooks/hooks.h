#pragma once

// This directory installs each of PostgreSQL's statement and transaction hooks once, and lists its
// stages. See stages.h.

#include "coordinator/hooks/stages.h"
#include "postgres/error_boundary.h"
#include "postgres/hook_calls.h"

namespace mpp {

void install_planner_hooks();
void install_executor_hooks();
void install_utility_hooks();
void install_object_hooks();
void install_transaction_hooks();

// Makes the data nodes vote before a foreign server commits. Called after a statement that may have
// written a foreign table.
void vote_before_foreign_commits();

inline ::Query* get_statement(PlannerCall call) { return call.query; }
inline QueryDesc* get_statement(ExecutorRunCall call) { return call.query; }
inline Node* get_statement(UtilityCall call) { return call.plan->utilityStmt; }

template <typename Hook>
Hook get_hook_or(Hook hook, Hook standard_function) {
  return hook != nullptr ? hook : standard_function;
}

void call_if_set(auto hook, auto... arguments) {
  if (hook != nullptr) hook(arguments...);
}

}  // namespace mpp
