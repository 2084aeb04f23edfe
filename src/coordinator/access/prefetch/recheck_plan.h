#pragma once

// PostgreSQL rechecks a concurrently updated row in a copy of the plan (EvalPlanQual), which shares
// the statement's parameters and CTEs. Their state fits the rechecked row only if the statement has
// evaluated that row last, after all earlier ones. That does not hold if rows are sorted, read
// ahead or changed by the data nodes.
//
// A recheck therefore shares only what cannot depend on the row: the external parameters of its
// plan, and the CTEs that have no parameters or are defined above that plan. It computes everything
// else itself.

struct EPQState;
struct EState;
struct PlanState;

namespace mpp {

// Returns null unless `node` is a LockRows or ModifyTable node.
EPQState* find_recheck(PlanState* node);

// Applies that rule to a statement with a distributed table. Call it after ExecutorStart. Throws
// Error or PostgresError.
void isolate_rechecks(const EState& executor, PlanState* root);

}  // namespace mpp
