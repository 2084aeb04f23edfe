#include "engine/store/storage_cloner.h"

namespace mpp {
namespace {

// Returns the segments with a row that `reader` sees, each with its other rows.
std::vector<SegmentRows> list_visible_segments(NodeStore& store, const TransactionContext& reader,
                                               TableId table_id) {
  const NodeStore::Lock lock = store.acquire_lock();
  store.check_replica(table_id.replica);
  store.check_coverage(reader.snapshot);
  std::vector<SegmentRows> segments;
  const Table* table = store.find_table(table_id);
  if (table == nullptr) return segments;
  for (const auto& [segment_id, segment] : table->get_segments()) {
    const RowVersions::HiddenRows hidden = segment.versions.get_hidden_rows(reader);
    PositionSet positions = hidden.positions ? *hidden.positions : PositionSet();
    if (!hidden.is_whole_segment && positions.cardinality() < segment.stored->metadata.row_count)
      segments.push_back({segment.stored, std::move(positions)});
  }
  return segments;
}

}  // namespace

CloneStorageReply clone_storage(NodeStore& store, const SegmentBuilder& builder,
                                const CloneStorage& request) {
  const TransactionContext reader = request.past_snapshot
                                        ? TransactionContext{.snapshot = *request.past_snapshot}
                                        : request.transaction;
  CloneStorageReply reply;
  for (const ShardReplica replica : request.replicas) {
    std::vector<SegmentRows> segments =
        list_visible_segments(store, reader, {replica, request.source_id});
    for (SegmentRows& segment : segments) {
      SegmentMetadata metadata = segment.stored->metadata;
      reply.row_count += metadata.row_count - segment.positions.cardinality();
      // The source's design versions are unrelated to those of the target.
      metadata.design.version = 0;
      metadata.design.distribution_columns = request.distribution_columns;
      segment.stored = builder.clone_segment(*segment.stored, request.target_id, metadata);
    }
    builder.sync_cloned_files();
    const NodeStore::Lock lock = store.acquire_lock();
    Table& target = store.open_table(request.transaction, {replica, request.target_id});
    // The segments keep their row ids.
    if (!target.get_segments().empty()) {
      throw_error(sqlstate::kObjectNotInPrerequisiteState,
                  "the target of a clone, storage {}, already has rows", request.target_id);
    }
    target.set_clone_source(request.source_id);
    for (auto& [stored, hidden_positions] : segments)
      target.insert_segment(request.transaction, std::move(stored), std::move(hidden_positions));
  }
  return reply;
}

}  // namespace mpp
