#include "coordinator/cluster/admission.h"
#include "coordinator/cluster/control_state.h"
#include "coordinator/cluster/dispatcher.h"
#include "coordinator/cluster/gxid_block.h"
#include "coordinator/cluster/outcome_queue.h"
#include "coordinator/cluster/read_routing.h"
#include "coordinator/cluster/shard_locks.h"
#include "coordinator/cluster/shared_state.h"
#include "coordinator/cluster/snapshot_registry.h"
#include "coordinator/cluster/transaction.h"
#include "coordinator/cluster/transaction_wait.h"
#include "coordinator/coordinator.h"
#include "host/resource_manager.h"

namespace mpp {

void initialize_cluster() {
  initialize_shared_state();
  initialize_control_state();
  initialize_shard_locks();
  initialize_outcome_queues();
  initialize_admission();
  initialize_read_routing();
  initialize_snapshot_registry();
  initialize_transaction_waits();
  register_gxid_block_skip();
  register_dispatcher();
  register_resource_manager({});
}

}  // namespace mpp
