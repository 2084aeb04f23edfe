#include "coordinator/access/main_fork.h"

#include "coordinator/write/transaction_writes.h"

namespace mpp {

TableSize measure_main_fork(Relation relation, ReplicaSelection selection) {
  if (may_have_own_changes(relation)) {
    // Only the leaders have the row ids of the transaction's rows.
    get_write_buffers().flush_all();
    if (selection == ReplicaSelection::kOnePerShard) selection = ReplicaSelection::kLeader;
  }
  return measure_table(relation, selection);
}

}  // namespace mpp
