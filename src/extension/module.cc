#include "common/spill_directory.h"
#include "coordinator/coordinator.h"
#include "coordinator/ddl/subscriptions.h"
#include "coordinator/failover/failover_worker.h"
#include "coordinator/subscription/batched_stream.h"
#include "datanode/datanode.h"
#include "datanode/segment_log.h"
#include "postgres/copy_fence.h"
#include "postgres/locale_data.h"
#include "postgres/settings.h"

#include "postgres/server.h"

extern "C" {
#include "utils/guc.h"

PG_MODULE_MAGIC;

void _PG_init() {
  if (!process_shared_preload_libraries_in_progress) {
    ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
            errmsg("pg_mpp must be loaded by shared_preload_libraries"));
  }
  mpp::define_cluster_settings();
  mpp::refuse_copied_data_directory();
  mpp::share_locale_data();
  mpp::set_reserved_disk_bytes(mpp::get_reserved_disk_bytes());
  if (mpp::get_node_role() == mpp::NodeRole::kData) {
    mpp::initialize_data_node();
  } else if (mpp::get_node_role() == mpp::NodeRole::kCoordinator) {
    mpp::initialize_cluster();
    mpp::initialize_statements();
    mpp::initialize_coordinator_failover();
    mpp::disable_parallel_apply();
    mpp::install_subscription_batches();
    // Only the coordinator defines every setting, and all servers share one configuration.
    MarkGUCPrefixReserved("mpp");
  } else {
    // Lets a data node's directory recover without joining the cluster.
    mpp::register_segment_resource_manager();
    // A coordinator's directory may join it later.
    mpp::track_server_starts();
  }
}
}
