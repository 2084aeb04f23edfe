#include "coordinator/load/write_execution.h"

#include "common/serialization.h"
#include "coordinator/cluster/node_client.h"
#include "coordinator/cluster/transaction.h"
#include "coordinator/query/plan_placement.h"
#include "coordinator/write/shard_routing.h"
#include "host/error_boundary.h"

extern "C" {
#include "access/xact.h"
}

namespace mpp {
namespace {

// The operators that write are in a chain of single children below the root.
void set_transaction(PlanNode& node, const TransactionContext& transaction) {
  if (auto* write = std::get_if<WriteOperator>(&node.operation)) {
    write->transaction = transaction;
    for (WriteOperator& partition : write->partitions) partition.transaction = transaction;
  }
  if (auto* claim = std::get_if<ClaimOperator>(&node.operation)) claim->transaction = transaction;
  if (node.children.size() == 1) set_transaction(node.children[0], transaction);
}

std::vector<NodeIndex> find_leaf_nodes(const PlanNode& node, const std::vector<NodeIndex>& nodes) {
  if (node.children.empty()) return nodes;
  const auto* exchange = std::get_if<ExchangeOperator>(&node.operation);
  return find_leaf_nodes(node.children[0], exchange != nullptr ? exchange->senders : nodes);
}

}  // namespace

WriteExecution::WriteExecution(QueryPlan plan, CommandId command_id, Snapshot snapshot,
                               std::vector<ExternalSource> external_sources, bool is_analyzed) {
  if (const auto* write = std::get_if<WriteOperator>(&plan.root.children.at(0).operation)) {
    for (const ShardId shard_id : list_table_shards(write->is_replicated))
      register_written_shard(shard_id);
  }
  place_plan_on_leaders(plan);
  leaf_nodes_ = find_leaf_nodes(plan.root, {});
  PlanNode& node = plan.root.children.at(0);
  const uint32_t plan_node_id = node.id;
  if (const auto* write = std::get_if<WriteOperator>(&node.operation)) {
    written_nodes_ = std::get<ExchangeOperator>(plan.root.operation).senders;
    column_count_ = std::max<size_t>(write->columns.size(), 1);
    set_transaction(node, make_write_context(command_id, GetCurrentSubTransactionId()));
  }
  query_ = DistributedQuery::start(std::make_shared<const QueryPlan>(std::move(plan)), snapshot,
                                   std::move(external_sources), is_analyzed);
  if (!written_nodes_.empty()) {
    reports_ = get_session_streams().open_receiver({get_query_id(), plan_node_id},
                                                   get_node_addresses(written_nodes_), [] {});
  }
}

bool WriteExecution::make_progress(ReportHandler handle_report) {
  check_for_interrupts();
  Batch batch;
  const FetchResult fetched = query_->try_fetch_batch(batch);
  const bool was_plan_finished =
      std::exchange(is_plan_finished_, fetched == FetchResult::kFinished);
  const bool has_progress = fetched != FetchResult::kBlocked && !was_plan_finished;
  std::string payload;
  const ReceiveResult received = reports_ ? reports_->receive(payload) : ReceiveResult::kBlocked;
  if (received == ReceiveResult::kFinished) reports_.reset();
  if (received == ReceiveResult::kPayload) {
    const auto report = deserialize<WriteReport>(payload);
    for (size_t index = 0; index < report.row_counts.size(); ++index) {
      row_counts_.at(index) += report.row_counts[index];
      count_written_bytes(report.row_counts[index] * column_count_ * sizeof(int64_t));
    }
    handle_report(report);
  }
  return has_progress || received != ReceiveResult::kBlocked;
}

std::vector<Address> get_node_addresses(const std::vector<NodeIndex>& node_indexes) {
  std::vector<Address> addresses;
  for (const NodeIndex node_index : node_indexes) addresses.push_back({node_index});
  return addresses;
}

}  // namespace mpp
