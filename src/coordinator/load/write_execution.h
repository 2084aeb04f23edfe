#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/distributed_query.h"

namespace mpp {

// A running plan whose root is a gather that receives no rows. If a WriteOperator is below that,
// the plan writes in the current subtransaction. Methods throw Error or HostError; the destructor
// cancels the plan.
class WriteExecution {
 public:
  using ReportHandler = absl::FunctionRef<void(const WriteReport&)>;

  WriteExecution(QueryPlan plan, CommandId command_id, Snapshot snapshot,
                 std::vector<ExternalSource> external_sources, bool is_analyzed);

  [[nodiscard]] QueryId get_query_id() const { return query_->get_query_id(); }
  // Those that run the WriteOperator; empty if there is none.
  [[nodiscard]] const std::vector<NodeIndex>& get_written_nodes() const { return written_nodes_; }
  // Those that run the plan's first leaf.
  [[nodiscard]] const std::vector<NodeIndex>& get_leaf_nodes() const { return leaf_nodes_; }
  // Of the nodes that have finished.
  [[nodiscard]] uint64_t get_row_count(RowAction outcome) const {
    return row_counts_[static_cast<size_t>(outcome)];
  }
  [[nodiscard]] bool is_finished() const { return is_plan_finished_ && !reports_; }
  // Handles what has arrived. If it returns false, there is nothing to do until the next message.
  bool make_progress(ReportHandler handle_report);
  std::vector<OperatorStatistics> collect_statistics() { return query_->collect_statistics(); }

 private:
  std::vector<NodeIndex> written_nodes_;
  std::vector<NodeIndex> leaf_nodes_;
  size_t column_count_ = 0;
  std::unique_ptr<DistributedQuery> query_;
  // Reset after the last report.
  std::unique_ptr<StreamReceiver> reports_;
  bool is_plan_finished_ = false;
  std::array<uint64_t, kRowActionCount> row_counts_{};
};

// The addresses of the engines of these nodes.
std::vector<Address> get_node_addresses(const std::vector<NodeIndex>& node_indexes);

}  // namespace mpp
