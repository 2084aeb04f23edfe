#include "datanode/datanode.h"

#include <algorithm>

#include "datanode/engine_status.h"
#include "datanode/segment_log.h"
#include "datanode/worker.h"
#include "postgres/server.h"
#include "postgres/settings.h"

namespace mpp {

void initialize_data_node() {
  register_segment_resource_manager();
  request_engine_status_memory();
  register_worker("pg_mpp engine", "mpp_run_engine_worker");
  // Each running executor thread uses one evaluator at a time. The extra one stands in for an
  // evaluator that has exceeded its time slice.
  const int thread_count = static_cast<int>(get_executor_thread_count());
  const int max_count = std::max(max_worker_processes - 2, 2);
  const int foreground_count = std::min(thread_count + 1, max_count * 7 / 8);
  for (int index = 0; index < std::min(foreground_count + thread_count, max_count); ++index) {
    register_worker("pg_mpp evaluator", index < foreground_count
                                            ? "mpp_run_evaluator_worker"
                                            : "mpp_run_background_evaluator_worker");
  }
}

}  // namespace mpp
