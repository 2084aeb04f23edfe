#include "coordinator/load/distributed_load.h"

#include "common/batch_codec.h"
#include "host/error_boundary.h"

extern "C" {
#include "pgstat.h"
}

namespace mpp {

DistributedLoad::DistributedLoad(QueryPlan plan, Relation relation, CommandId command_id,
                                 Snapshot snapshot, std::vector<ExternalSource> external_sources,
                                 bool is_analyzed)
    : relation_(relation),
      execution_(std::move(plan), command_id, snapshot, std::move(external_sources), is_analyzed) {
  if (execution_.get_written_nodes().empty()) return;
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  if (table->placement == Placement::kReplicated) replicated_rows_.emplace();
  writer_.emplace(table, command_id);
}

bool DistributedLoad::make_progress() {
  return execution_.make_progress([this](const WriteReport& report) {
    if (!report.unwritten_rows.empty()) write_returned_rows(report);
  });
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
  while (!execution_.is_finished()) {
    if (!make_progress()) wait_for_messages();
  }
  if (!writer_) return 0;
  if (replicated_rows_) {
    flush_replicated_rows();
  } else {
    for (const NodeIndex node_index : execution_.get_written_nodes()) {
      writer_->adopt_buffer(node_index);
    }
  }
  writer_->finish();
  const uint64_t row_count = execution_.get_row_count(RowAction::kInsert);
  call_host([&] { pgstat_count_heap_insert(relation_, static_cast<int64_t>(row_count)); });
  return row_count;
}

}  // namespace mpp
