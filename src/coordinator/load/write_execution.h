#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/distributed_query.h"
#include "coordinator/query/executor/batch_store.h"
#include "coordinator/write/table_writer.h"
#include "execution/load/write_report.h"

namespace mpp {

// A running plan whose root is a gather that receives no rows. If a WriteOperator is below that,
// the plan writes in the current subtransaction. Methods throw Error or PostgresError; the
// destructor cancels the plan.
class WriteExecution {
 public:
  using ReportHandler = absl::FunctionRef<void(const WriteReport&)>;

  WriteExecution(QueryPlan plan, CommandId command_id, Snapshot snapshot,
                 std::vector<ExternalSource> external_sources, bool is_analyzed,
                 DuplicateKeyAction duplicate_key_action);

  [[nodiscard]] QueryId get_query_id() const { return query_->get_query_id(); }
  // Returns the nodes that run the plan's first leaf.
  [[nodiscard]] const std::vector<NodeIndex>& get_leaf_nodes() const { return leaf_nodes_; }
  // Returns the number of rows with `outcome` on the nodes that have finished.
  [[nodiscard]] uint64_t get_row_count(RowAction outcome) const;
  // Returns the tables or partitions that have such rows.
  [[nodiscard]] std::vector<Oid> list_relations(RowAction outcome) const;
  [[nodiscard]] bool is_finished() const { return is_plan_finished_ && !reports_; }
  // Handles what has arrived. If it returns false, there is nothing to do until the next message.
  bool make_progress(ReportHandler handle_report);
  std::vector<OperatorStatistics> collect_statistics() { return query_->collect_statistics(); }

  // Returns the writer for the rows of a table or partition that the nodes have returned.
  TableWriter& get_writer(Oid relation_oid) { return get_target(relation_oid).writer; }
  // Inserts the rows that the nodes have buffered, and updates the tables' statistics. Returns
  // false if DuplicateKeyAction::kRecord has recorded a duplicate key. Precondition: is_finished().
  bool flush_buffered_rows();
  // Locks the referenced rows, and raises the error for a new row that violates a foreign key. May
  // wait for other transactions.
  void check_foreign_keys();

 private:
  static constexpr size_t kMaxReferenceBytes = 16 << 20;

  // The table, or one of its partitions.
  struct Target {
    TableWriter writer;
    std::array<uint64_t, kRowActionCount> row_counts{};
    // The nodes on which the plan has buffered new rows.
    std::vector<NodeIndex> buffering_nodes;
  };

  Target& get_target(Oid relation_oid);
  void add_references(const WriteReport& report);
  void accept_report(const WriteReport& report);
  bool send_partition_writes();

  CommandId command_id_;
  DuplicateKeyAction duplicate_key_action_;
  WriteOperator write_;
  std::map<Oid, Target> targets_;
  std::vector<NodeIndex> written_nodes_;
  std::vector<NodeIndex> leaf_nodes_;
  std::unique_ptr<DistributedQuery> query_;
  // Reset after the last report.
  std::unique_ptr<StreamReceiver> reports_;
  bool is_plan_finished_ = false;
  // The new rows' foreign key values. As in PostgreSQL, no referenced row is locked while the
  // statement can still wait for a key, since that key's writer may need the row.
  // Its queue of triggers is not subject to temp_file_limit either.
  BatchStore references_{kMaxReferenceBytes, /*has_quota=*/false};
  // For each of those batches, its table and the index of its foreign key.
  std::vector<std::pair<Oid, size_t>> reference_keys_;

  // The remaining members serve a partitioned table.
  std::unique_ptr<StreamSender> partition_stream_;
  // Serialized WriteOperators, by partition.
  std::map<Oid, std::string> partition_writes_;
  // The position of a node in `written_nodes_`, and a reply that it has yet to be sent.
  std::deque<std::pair<size_t, std::string>> partition_replies_;
};

// The addresses of the engines of these nodes.
std::vector<Address> get_node_addresses(const std::vector<NodeIndex>& node_indexes);

}  // namespace mpp
