#include "coordinator/load/distributed_load.h"
#include "coordinator/load/row_constraints.h"

#include "common/batch_codec.h"
#include "host/host_objects.h"

extern "C" {
#include "pgstat.h"
}

namespace mpp {

DistributedLoad::DistributedLoad(QueryPlan plan, Relation relation, CommandId command_id,
                                 Snapshot snapshot, std::vector<ExternalSource> external_sources,
                                 bool is_analyzed, DuplicateKeyAction duplicate_key_action)
    : relation_(relation),
      command_id_(command_id),
      duplicate_key_action_(duplicate_key_action),
      execution_(std::move(plan), command_id, snapshot, std::move(external_sources), is_analyzed) {}

DistributedLoad::Target& DistributedLoad::get_target(Oid relation_oid) {
  if (const auto entry = targets_.find(relation_oid); entry != targets_.end()) return entry->second;
  const std::shared_ptr<const TableDescriptor> table =
      describe_table(OpenRelation(relation_oid, NoLock).get());
  Target target{{table, command_id_, duplicate_key_action_}};
  return targets_.emplace(relation_oid, std::move(target)).first->second;
}

bool DistributedLoad::make_progress() {
  return execution_.make_progress([this](const WriteReport& report) {
    if (!report.unwritten_rows.empty()) write_returned_rows(report);
    for (const auto& [relation_oid, row_count] : report.partition_row_counts) {
      get_target(relation_oid).row_count += row_count;
    }
  });
}

// Only the session can wait for another transaction in a way that the deadlock detector sees.
void DistributedLoad::write_returned_rows(const WriteReport& report) {
  Batch rows = decode_batch(report.unwritten_rows);
  const OpenRelation relation(report.relation_oid, NoLock);
  if (report.has_violation) check_constraints(relation.get(), rows);
  if (!is_distributed_table(relation.get())) {
    throw_error(sqlstate::kSerializationFailure,
                "a partition was attached to table \"{}\" during the statement",
                RelationGetRelationName(relation.get()));
  }
  get_target(report.relation_oid).writer.write({.rows = std::move(rows), .has_more_rows = true});
}

uint64_t DistributedLoad::finish() {
  while (!execution_.is_finished()) {
    if (!make_progress()) wait_for_messages();
  }
  if (execution_.get_written_nodes().empty()) return 0;
  const uint64_t row_count = execution_.get_row_count(RowAction::kInsert);
  if (is_distributed_table(relation_))
    get_target(RelationGetRelid(relation_)).row_count = row_count;
  for (auto& [relation_oid, target] : targets_) {
    target.writer.finish_plan_writes(execution_.get_written_nodes());
    if (duplicate_key_action_ == DuplicateKeyAction::kReportIndexBuild) continue;
    const OpenRelation relation(relation_oid, NoLock);
    call_host(
        [&] { pgstat_count_heap_insert(relation.get(), static_cast<int64_t>(target.row_count)); });
  }
  return row_count;
}

}  // namespace mpp
