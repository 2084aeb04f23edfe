#include "coordinator/load/write_execution.h"

#include "common/batch_codec.h"
#include "common/serialization.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/write_horizons.h"
#include "coordinator/load/partitions.h"
#include "coordinator/load/write_plan.h"
#include "coordinator/query/node_assignment.h"
#include "coordinator/write/foreign_key_checks.h"
#include "coordinator/write/shard_routing.h"
#include "postgres/error_boundary.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/xact.h"
#include "pgstat.h"
}

namespace mpp {
namespace {

// The operators that write are in a chain of single children below the root.
void set_transaction(PlanNode& node, const TransactionContext& transaction) {
  if (auto* write = std::get_if<WriteOperator>(&node.operation)) {
    write->transaction = transaction;
    record_storage_write(write->schema.storage_id, transaction.gxid);
  }
  // The WriteOperator of a DELETE has no schema.
  if (auto* claim = std::get_if<ClaimOperator>(&node.operation)) {
    claim->transaction = transaction;
    record_storage_write(claim->storage_id, transaction.gxid);
    for (const auto& [partition_oid, storage_id] : claim->partition_storage_ids)
      record_storage_write(storage_id, transaction.gxid);
  }
  if (node.children.size() == 1) set_transaction(node.children[0], transaction);
}

std::vector<NodeIndex> find_leaf_nodes(const PlanNode& node, const std::vector<NodeIndex>& nodes) {
  if (node.children.empty()) return nodes;
  const auto* exchange = std::get_if<ExchangeOperator>(&node.operation);
  return find_leaf_nodes(node.children[0], exchange != nullptr ? exchange->senders : nodes);
}

void count_changed_rows(Oid relation_oid, std::span<const uint64_t> row_counts) {
  const auto get_count = [&](RowAction action) {
    return static_cast<PgStat_Counter>(row_counts[static_cast<size_t>(action)]);
  };
  const OpenRelation relation(relation_oid, NoLock);
  // This creates the counters of the subtransaction, unless the table has no statistics.
  call_postgres([&] { pgstat_count_heap_insert(relation.get(), get_count(RowAction::kInsert)); });
  if (const PgStat_TableStatus* status = relation->pgstat_info) {
    status->trans->tuples_updated += get_count(RowAction::kUpdate);
    status->trans->tuples_deleted += get_count(RowAction::kDelete);
  }
  // The counts schedule the advances of derived tables. An idle session would keep them for 10 s.
  pgstat_force_next_flush();
}

}  // namespace

WriteExecution::WriteExecution(QueryPlan plan, CommandId command_id, Snapshot snapshot,
                               std::vector<ExternalSource> external_sources, bool is_analyzed,
                               DuplicateKeyAction duplicate_key_action)
    : command_id_(command_id), duplicate_key_action_(duplicate_key_action) {
  if (const auto* write = std::get_if<WriteOperator>(&plan.root.children.at(0).operation)) {
    for (const ShardId shard_id : list_table_shards(write->is_replicated))
      register_written_shard(shard_id);
  }
  assign_plan_to_leaders(plan);
  leaf_nodes_ = find_leaf_nodes(plan.root, {});
  PlanNode& node = plan.root.children.at(0);
  const uint32_t plan_node_id = node.id;
  if (const auto* write = std::get_if<WriteOperator>(&node.operation)) {
    written_nodes_ = std::get<ExchangeOperator>(plan.root.operation).senders;
    set_transaction(node, make_write_context(command_id, GetCurrentSubTransactionId()));
    write_ = *write;
  }
  query_ = DistributedQuery::start(std::make_shared<const QueryPlan>(std::move(plan)), snapshot,
                                   std::move(external_sources), is_analyzed);
  if (!written_nodes_.empty()) {
    reports_ = get_session_streams().open_receiver({get_query_id(), plan_node_id},
                                                   get_node_addresses(written_nodes_), [] {});
  }
  if (write_.partition_column) {
    partition_stream_ =
        get_session_streams().open_sender({get_query_id(), get_partition_stream_id(plan_node_id)},
                                          get_node_addresses(written_nodes_), [] {});
  }
}

WriteExecution::Target& WriteExecution::get_target(Oid relation_oid) {
  if (const auto entry = targets_.find(relation_oid); entry != targets_.end()) return entry->second;
  Target target{{describe_table(OpenRelation(relation_oid, NoLock).get()), command_id_,
                 duplicate_key_action_}};
  return targets_.emplace(relation_oid, std::move(target)).first->second;
}

uint64_t WriteExecution::get_row_count(RowAction outcome) const {
  uint64_t row_count = 0;
  for (const auto& [relation_oid, target] : targets_)
    row_count += target.row_counts[static_cast<size_t>(outcome)];
  return row_count;
}

std::vector<Oid> WriteExecution::list_relations(RowAction outcome) const {
  std::vector<Oid> relation_oids;
  for (const auto& [relation_oid, target] : targets_) {
    if (target.row_counts[static_cast<size_t>(outcome)] > 0) relation_oids.push_back(relation_oid);
  }
  return relation_oids;
}

void WriteExecution::add_references(const WriteReport& report) {
  for (size_t index = 0; index < report.foreign_key_values.size(); ++index) {
    const Batch values = decode_batch(report.foreign_key_values[index]);
    if (values.row_count == 0) continue;
    references_.add_batch(values);
    reference_keys_.emplace_back(report.relation_oid, index);
  }
}

void WriteExecution::check_foreign_keys() {
  std::map<Oid, std::vector<ForeignKey>> foreign_keys;
  Batch values;
  for (size_t index = 0; references_.read_batch(index, values); ++index) {
    const auto [relation_oid, key_index] = reference_keys_[index];
    const OpenRelation relation(relation_oid, NoLock);
    std::vector<ForeignKey>& keys = foreign_keys[relation_oid];
    if (keys.empty()) keys = list_foreign_keys(relation.get());
    const ForeignKey& key = keys.at(key_index);
    run_foreign_key_trigger(relation.get(), key, lock_referenced_rows(key, values));
  }
}

void WriteExecution::accept_report(const WriteReport& report) {
  add_references(report);
  for (const auto& [relation_oid, row_counts] : report.relations) {
    Target& target = get_target(relation_oid);
    for (size_t index = 0; index < row_counts.size(); ++index) {
      target.row_counts.at(index) += row_counts[index];
      count_written_bytes(row_counts[index] * std::max<size_t>(write_.columns.size(), 1) *
                          sizeof(int64_t));
      if (row_counts[index] > 0 && has_new_version(static_cast<RowAction>(index))) {
        target.buffering_nodes.push_back(report.node_index);
      }
    }
  }
  if (report.requested_partition_oids.empty()) return;
  std::vector<std::string> writes;
  for (const Oid partition_oid : report.requested_partition_oids) {
    if (!partition_writes_.contains(partition_oid)) {
      const WriteOperator write = make_partition_write(write_, partition_oid);
      record_storage_write(write.schema.storage_id, write_.transaction.gxid);
      partition_writes_[partition_oid] = serialize(write);
    }
    writes.push_back(partition_writes_[partition_oid]);
  }
  partition_replies_.emplace_back(
      std::ranges::find(written_nodes_, report.node_index) - written_nodes_.begin(),
      serialize(writes));
}

bool WriteExecution::send_partition_writes() {
  return std::erase_if(partition_replies_, [&](std::pair<size_t, std::string> reply) {
           return partition_stream_->send(reply.first, reply.second, 1) != SendResult::kBlocked;
         }) > 0;
}

bool WriteExecution::flush_buffered_rows() {
  for (auto& [relation_oid, target] : targets_) target.writer.start_flush(target.buffering_nodes);
  for (auto& [relation_oid, target] : targets_) {
    target.writer.finish();
    if (target.writer.get_duplicate_key()) return false;
    // The rows of a rewrite do not count as inserted.
    if (duplicate_key_action_ != DuplicateKeyAction::kReportIndexBuild)
      count_changed_rows(relation_oid, target.row_counts);
  }
  return true;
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
    accept_report(report);
    handle_report(report);
  }
  return send_partition_writes() || has_progress || received != ReceiveResult::kBlocked;
}

std::vector<Address> get_node_addresses(const std::vector<NodeIndex>& node_indexes) {
  std::vector<Address> addresses;
  for (const NodeIndex node_index : node_indexes) addresses.push_back({node_index});
  return addresses;
}

}  // namespace mpp
