#include "datanode/datanode.h"

#include <algorithm>

#include "datanode/engine_status.h"
#include "datanode/segment_log.h"
#include "datanode/worker.h"
#include "host/server.h"
#include "host/settings.h"

namespace mpp {

void initialize_data_node() {
  register_segment_resource_manager();
  request_engine_status_memory();
  register_worker("pg_mpp engine", "mpp_run_engine_worker");
  // Each executor thread uses one evaluator at a time. The extra one stands in for an evaluator
  // that is slow to notice a cancellation.
  const size_t evaluator_count =
      std::min<size_t>(get_executor_thread_count() + 1, std::max(max_worker_processes - 2, 1));
  for (size_t index = 0; index < evaluator_count; ++index) {
    register_worker("pg_mpp evaluator", "mpp_run_evaluator_worker");
  }
}

}  // namespace mpp
