#include "coordinator/load/write_execution.h"

#include "common/serialization.h"
#include "coordinator/cluster/node_client.h"
#include "coordinator/cluster/transaction.h"
#include "host/datum_conversion.h"
#include "host/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "executor/execPartition.h"
#include "executor/executor.h"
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

}  // namespace

WriteExecution::WriteExecution(QueryPlan plan, CommandId command_id, Snapshot snapshot,
                               std::vector<ExternalSource> external_sources, bool is_analyzed) {
  PlanNode& node = plan.root.children.at(0);
  const uint32_t plan_node_id = node.id;
  if (const auto* write = std::get_if<WriteOperator>(&node.operation)) {
    written_nodes_ = std::get<ExchangeOperator>(plan.root.operation).senders;
    column_count_ = std::max<size_t>(write->columns.size(), 1);
    set_transaction(node,
                    make_write_context(written_nodes_, command_id, GetCurrentSubTransactionId()));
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

void check_constraints(Relation relation, const Batch& rows) {
  const bool has_constraints = RelationGetDescr(relation)->constr != nullptr;
  const bool is_partitioned = relation->rd_rel->relkind == RELKIND_PARTITIONED_TABLE;
  if (!has_constraints && !is_partitioned && !relation->rd_rel->relispartition) return;
  const std::vector<ColumnSchema> columns = describe_columns(RelationGetDescr(relation));
  std::vector<DatumConverter> converters;
  for (const ColumnSchema& column : columns) converters.emplace_back(column.type);
  call_host([&] {
    EState* executor = CreateExecutorState();
    MemoryContext caller_context = MemoryContextSwitchTo(executor->es_query_cxt);
    ResultRelInfo* target = makeNode(ResultRelInfo);
    InitResultRelInfo(target, relation, 0, nullptr, 0);
    TupleTableSlot* slot = MakeSingleTupleTableSlot(RelationGetDescr(relation), &TTSOpsVirtual);
    ModifyTableState* insert = makeNode(ModifyTableState);
    insert->ps.state = executor;
    insert->operation = CMD_INSERT;
    insert->resultRelInfo = insert->rootResultRelInfo = target;
    PartitionTupleRouting* routing =
        is_partitioned ? ExecSetupPartitionTupleRouting(executor, relation) : nullptr;
    MemoryContextSwitchTo(GetPerTupleMemoryContext(executor));
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      ResetPerTupleExprContext(executor);
      ExecStoreAllNullTuple(slot);
      slot->tts_tableOid = RelationGetRelid(relation);
      for (size_t index = 0; index < columns.size(); ++index) {
        const int slot_index = columns[index].column_number - 1;
        slot->tts_values[slot_index] =
            converters[index].to_datum(rows.columns[index], row, slot->tts_isnull[slot_index]);
      }
      if (is_partitioned) ExecFindPartition(insert, target, routing, slot, executor);
      if (has_constraints) ExecConstraints(target, slot, executor);
      if (relation->rd_rel->relispartition) ExecPartitionCheck(target, slot, executor, true);
    }
    if (is_partitioned) ExecCleanupTupleRouting(insert, routing);
    MemoryContextSwitchTo(caller_context);
    ExecDropSingleTupleTableSlot(slot);
    FreeExecutorState(executor);
  });
}

}  // namespace mpp
