#include "coordinator/load/distributed_load.h"
#include "coordinator/load/row_constraints.h"

#include "common/batch_codec.h"
#include "postgres/postgres_objects.h"

namespace mpp {

DistributedLoad::DistributedLoad(QueryPlan plan, CommandId command_id, Snapshot snapshot,
                                 std::vector<ExternalSource> external_sources, bool is_analyzed,
                                 DuplicateKeyAction duplicate_key_action)
    : execution_(std::move(plan), command_id, snapshot, std::move(external_sources), is_analyzed,
                 duplicate_key_action) {}

bool DistributedLoad::make_progress() {
  return execution_.make_progress([this](const WriteReport& report) {
    if (!report.unwritten_rows.empty()) write_returned_rows(report);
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
  execution_.get_writer(report.relation_oid)
      .write({.rows = std::move(rows), .has_more_rows = true});
}

uint64_t DistributedLoad::finish() {
  while (!execution_.is_finished()) {
    if (!make_progress()) wait_for_messages();
  }
  execution_.flush_buffered_rows();
  execution_.check_foreign_keys();
  return execution_.get_row_count(RowAction::kInsert);
}

}  // namespace mpp
