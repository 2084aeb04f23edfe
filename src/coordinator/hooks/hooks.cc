#include "coordinator/hooks/hooks.h"

#include "coordinator/catalog/logical_decoding.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/coordinator.h"
#include "coordinator/ddl/utility_statement.h"
#include "coordinator/load/copy_statement.h"
#include "coordinator/modify/modify_planner.h"
#include "coordinator/query/changes/time_travel.h"
#include "coordinator/query/planning/late_renames.h"
#include "coordinator/query/planning/planner_hook.h"
#include "coordinator/write/transaction_writes.h"

namespace mpp {

void initialize_statements() {
  initialize_queries();
  initialize_modifications();
  initialize_late_renames();
  define_copy_settings();
  define_time_travel_settings();
  register_placement_label_provider();
  register_decoding_resource_manager();
  set_write_callbacks([] { get_write_buffers().flush_all(); },
                      [] { get_write_buffers().send_final_requests(); });
  install_planner_hooks();
  install_executor_hooks();
  install_utility_hooks();
  install_object_hooks();
  install_transaction_hooks();
}

}  // namespace mpp
