#pragma once

#include <vector>

#include "coordinator/load/write_execution.h"
#include "coordinator/write/table_writer.h"

namespace mpp {

// The session's side of a running plan from set_write_root(), or of a gather without a write.
// Methods throw Error or PostgresError; the destructor cancels the plan.
class DistributedLoad {
 public:
  // With kReportIndexBuild the load is a rewrite, whose rows do not count as inserted.
  DistributedLoad(QueryPlan plan, CommandId command_id, Snapshot snapshot,
                  std::vector<ExternalSource> external_sources = {}, bool is_analyzed = false,
                  DuplicateKeyAction duplicate_key_action = DuplicateKeyAction::kReportViolation);

  [[nodiscard]] QueryId get_query_id() const { return execution_.get_query_id(); }
  [[nodiscard]] const std::vector<NodeIndex>& get_leaf_nodes() const {
    return execution_.get_leaf_nodes();
  }
  // Handles what has arrived. If it returns false, there is nothing to do until the next message.
  bool make_progress();
  // Waits for the plan and flushes the nodes' buffers. Returns the number of rows of the write.
  uint64_t finish();
  // Precondition: finish() has returned.
  std::vector<OperatorStatistics> collect_statistics() { return execution_.collect_statistics(); }

 private:
  void write_returned_rows(const WriteReport& report);

  WriteExecution execution_;
};

}  // namespace mpp
