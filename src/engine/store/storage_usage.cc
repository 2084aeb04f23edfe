#include "engine/store/storage_usage.h"

#include "storage/table/compaction.h"

namespace mpp {
namespace {

uint64_t estimate_bytes(const TableSegment& segment, uint64_t row_count) {
  const SegmentMetadata& metadata = segment.stored->metadata;
  return row_count == 0 ? 0 : metadata.byte_count * row_count / metadata.row_count;
}

void add_table_usage(Table& table, uint64_t max_merge_bytes, GetStorageUsageReply& usage) {
  for (const auto& [segment_id, segment] : table.get_segments()) {
    const uint32_t dead_count = segment.versions.get_dead_count();
    usage.stored_bytes += segment.stored->metadata.byte_count;
    usage.retained_bytes +=
        estimate_bytes(segment, segment.versions.get_deleted_count() - dead_count);
    usage.removable_bytes += estimate_bytes(segment, dead_count);
  }
  for (const SegmentId segment_id : list_merge_backlog(table, max_merge_bytes)) {
    ++usage.backlog_segment_count;
    usage.backlog_bytes += table.get_segments().at(segment_id).stored->metadata.byte_count;
  }
}

uint64_t count_retained_rows(const RowVersions& versions, const DistributedSnapshot& snapshot) {
  PositionSet retained;
  for (const auto& [deleter, positions] : versions.get_deletions()) {
    if (!snapshot.is_finished(deleter)) retained |= positions;
  }
  if (retained.isEmpty()) return 0;
  for (const auto& [creator, positions] : versions.get_insertions()) {
    if (!snapshot.is_finished(creator)) retained -= positions;
  }
  return retained.cardinality();
}

}  // namespace

GetStorageUsageReply measure_storage_usage(NodeStore& store, const GetStorageUsage& request,
                                           uint64_t max_merge_bytes) {
  std::vector<StorageId> storage_ids = request.storage_ids;
  if (storage_ids.empty()) {
    for (const auto& [storage_id, table] : store.get_tables()) storage_ids.push_back(storage_id);
  }
  GetStorageUsageReply usage;
  for (const StorageId storage_id : storage_ids) {
    if (Table* table = store.find_table(storage_id))
      add_table_usage(*table, max_merge_bytes, usage);
  }
  return usage;
}

uint64_t measure_retained_bytes(NodeStore& store, const DistributedSnapshot& snapshot) {
  uint64_t byte_count = 0;
  for (const auto& [storage_id, table] : store.get_tables()) {
    for (const auto& [segment_id, segment] : table.get_segments()) {
      byte_count += estimate_bytes(segment, count_retained_rows(segment.versions, snapshot));
    }
  }
  return byte_count;
}

}  // namespace mpp
