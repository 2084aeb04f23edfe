#pragma once

// PostgreSQL 18.6 lets the recheck of a concurrently updated row (EvalPlanQual) prune partitions by
// the parameters of the statement's own plan. Those belong to another row if rows are read ahead.

struct EState;

namespace mpp {

// Makes the rechecks of `executor` scan all partitions that initial pruning has left. Call it after
// ExecutorStart. The statement's own plan nodes keep their pruning.
void disable_recheck_pruning(EState& executor);

}  // namespace mpp
