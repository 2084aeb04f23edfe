#include "coordinator/load/distributed_load.h"

#include "common/batch_codec.h"
#include "common/serialization.h"
#include "coordinator/cluster/transaction.h"
#include "host/datum_conversion.h"
#include "host/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "executor/executor.h"
#include "pgstat.h"
}

namespace mpp {
namespace {

// Lets the host raise its own error for the first row that violates a constraint, if one does.
void check_constraints(Relation relation, const Batch& rows) {
  if (RelationGetDescr(relation)->constr == nullptr) return;
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  const std::vector<ColumnSchema>& columns = table->schema.columns;
  std::vector<DatumConverter> converters;
  for (const ColumnSchema& column : columns) converters.emplace_back(column.type);
  call_host([&] {
    EState* executor = CreateExecutorState();
    MemoryContext caller_context = MemoryContextSwitchTo(executor->es_query_cxt);
    ResultRelInfo* target = makeNode(ResultRelInfo);
    InitResultRelInfo(target, relation, 0, nullptr, 0);
    TupleTableSlot* slot = MakeSingleTupleTableSlot(RelationGetDescr(relation), &TTSOpsVirtual);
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
      ExecConstraints(target, slot, executor);
    }
    MemoryContextSwitchTo(caller_context);
    ExecDropSingleTupleTableSlot(slot);
    FreeExecutorState(executor);
  });
}

}  // namespace

std::vector<Address> get_node_addresses(const std::vector<NodeIndex>& node_indexes) {
  std::vector<Address> addresses;
  for (const NodeIndex node_index : node_indexes) addresses.push_back({node_index});
  return addresses;
}

DistributedLoad::DistributedLoad(QueryPlan plan, Relation relation, CommandId command_id,
                                 Snapshot snapshot, std::vector<ExternalSource> external_sources,
                                 bool is_analyzed)
    : relation_(relation) {
  PlanNode& node = plan.root.children.at(0);
  const uint32_t plan_node_id = node.id;
  if (auto* write = std::get_if<WriteOperator>(&node.operation)) {
    written_nodes_ = std::get<ExchangeOperator>(plan.root.operation).senders;
    write->transaction =
        make_write_context(written_nodes_, command_id, GetCurrentSubTransactionId());
    if (write->is_replicated) replicated_rows_.emplace();
    writer_.emplace(describe_table(relation), command_id);
  }
  query_ = DistributedQuery::start(std::make_shared<const QueryPlan>(std::move(plan)), snapshot,
                                   std::move(external_sources), is_analyzed);
  if (writer_) {
    reports_ = get_session_streams().open_receiver({get_query_id(), plan_node_id},
                                                   get_node_addresses(written_nodes_), [] {});
  }
}

bool DistributedLoad::make_progress() {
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
    row_count_ += report.row_count;
    count_written_bytes(report.row_count * RelationGetNumberOfAttributes(relation_) *
                        sizeof(int64_t));
    if (!report.unwritten_rows.empty()) write_returned_rows(report);
  }
  return has_progress || received != ReceiveResult::kBlocked;
}

// Only the session can wait for another transaction in a way that the deadlock detector sees.
void DistributedLoad::write_returned_rows(const WriteReport& report) {
  constexpr size_t kReplicatedRequestBytes = size_t{16} << 20;
  Batch rows = decode_batch(report.unwritten_rows);
  if (report.has_violation) check_constraints(relation_, rows);
  if (!replicated_rows_) return writer_->write({.rows = std::move(rows), .has_more_rows = true});
  replicated_rows_->append_batch(std::move(rows));
  if (replicated_rows_->get_byte_count() >= kReplicatedRequestBytes) flush_replicated_rows();
}

void DistributedLoad::flush_replicated_rows() {
  if (replicated_rows_->get_row_count() > 0)
    writer_->write({.rows = replicated_rows_->take_rows()});
}

uint64_t DistributedLoad::finish() {
  while (!is_plan_finished_ || reports_) {
    if (!make_progress()) wait_for_messages();
  }
  if (!writer_) return 0;
  if (replicated_rows_) {
    flush_replicated_rows();
  } else {
    for (const NodeIndex node_index : written_nodes_) writer_->adopt_buffer(node_index);
  }
  writer_->finish();
  call_host([this] { pgstat_count_heap_insert(relation_, static_cast<int64_t>(row_count_)); });
  return row_count_;
}

}  // namespace mpp
