#include <unistd.h>

#include "coordinator/cluster/dispatcher/dispatcher.h"
#include "coordinator/cluster/dispatcher/hang_watchdog.h"
#include "coordinator/cluster/session/locator_stability.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/session/transaction_wait.h"
#include "coordinator/cluster/shared/admission.h"
#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/gxid_block.h"
#include "coordinator/cluster/shared/logged_file.h"
#include "coordinator/cluster/shared/outcome_queue.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "coordinator/cluster/shared/retained_snapshot_list.h"
#include "coordinator/cluster/shared/shard_locks.h"
#include "coordinator/cluster/shared/shared_change_log.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "coordinator/cluster/shared/stale_disk_check.h"
#include "coordinator/cluster/shared/start_positions.h"
#include "coordinator/cluster/shared/write_horizons.h"
#include "coordinator/coordinator.h"
#include "coordinator/derived/worker/launcher.h"
#include "postgres/resource_manager.h"
#include "postgres/settings.h"

namespace mpp {

void track_server_starts() {
  if (get_node_role() == NodeRole::kNone &&
      access(psprintf("global/%u", kClusterFileNumber), F_OK) != 0)
    return;
  note_start_without_recovery();
  register_gxid_block_skip();
}

void initialize_cluster() {
  initialize_shared_state();
  initialize_history_check();
  initialize_control_state();
  initialize_shard_locks();
  initialize_outcome_queues();
  initialize_admission();
  initialize_read_routing();
  initialize_snapshot_registry();
  initialize_locator_stability();
  initialize_retained_snapshots();
  initialize_write_horizons();
  initialize_change_log();
  initialize_derived_maintenance();
  initialize_transaction_waits();
  initialize_hang_watchdog();
  track_server_starts();
  register_dispatcher();
  register_resource_manager({});
}

}  // namespace mpp
