#include "coordinator/query/executor/recheck_pruning.h"

#include "postgres/server.h"

extern "C" {
#include "executor/execPartition.h"
}

namespace mpp {

// The initialized nodes point to their states, so only a recheck's nodes read this list again.
void disable_recheck_pruning(EState& executor) {
  ListCell* cell = nullptr;
  foreach (cell, executor.es_part_prune_states) {
    const auto* state = static_cast<const PartitionPruneState*>(lfirst(cell));
    if (!state->do_exec_prune) continue;
    auto* replacement = static_cast<PartitionPruneState*>(
        MemoryContextAllocZero(executor.es_query_cxt, sizeof(PartitionPruneState)));
    replacement->do_initial_prune = state->do_initial_prune;
    lfirst(cell) = replacement;
  }
}

}  // namespace mpp
