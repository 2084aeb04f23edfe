#include "coordinator/cluster/admission.h"
#include "coordinator/cluster/dispatcher.h"
#include "coordinator/cluster/shared_state.h"
#include "coordinator/cluster/snapshot_registry.h"
#include "coordinator/cluster/transaction.h"
#include "coordinator/cluster/transaction_wait.h"
#include "coordinator/coordinator.h"
#include "host/resource_manager.h"

namespace mpp {

void initialize_cluster() {
  initialize_shared_state();
  initialize_admission();
  initialize_snapshot_registry();
  initialize_transactions();
  initialize_transaction_waits();
  register_dispatcher();
  register_resource_manager({});
}

}  // namespace mpp
