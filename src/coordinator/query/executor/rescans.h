#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "coordinator/analysis/function_properties.h"
#include "postgres/server.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

using EffectSource = absl::FunctionRef<Effect()>;

// Returns whether PostgreSQL reads the rows of `node` at most once in the statement of `executor`.
// It may read any other node again, in a rescan or in EvalPlanQual's copy. C-style code.
bool is_scanned_once(const EState& executor, const Plan* node);

// Calls `run`, which executes a statement with `snapshot`. C-style code.
void track_statement_run(Snapshot snapshot, absl::FunctionRef<void()> run,
                         std::optional<EffectSource> find_effect = std::nullopt);
// Returns the result of the innermost run's `find_effect`. Throws Error or PostgresError.
Effect find_running_effect();
// Returns the number of calls of track_statement_run() so far.
uint64_t get_statement_run_count();
// The same for the utility `statement`, if it evaluates expressions for each row of a table.
void track_utility_run(const Node* statement, absl::FunctionRef<void()> run);
// A stable function may be called outside a statement, as in a simple expression of PL/pgSQL. Each
// call therefore counts as a statement with the active snapshot. These are the stages of the object
// access hook, needs_fmgr_hook and fmgr_hook. C-style code.
void note_function_initialization(Oid function_oid);
bool is_tracked_function(Oid function_oid);
void track_function_call(FmgrHookEventType event);
// Returns whether the running statement has the snapshot of an enclosing one, as in a stable
// function. That statement may call the function again, and expects the same result.
bool is_in_stable_function();

}  // namespace mpp
