#include "engine/store/storage_usage.h"

#include "storage/storage_id.h"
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
    const uint32_t deleted_count = table.get_dropper_gxid() == kInvalidGxid
                                       ? segment.versions.get_deleted_count()
                                       : segment.stored->metadata.row_count;
    usage.retained_bytes += estimate_bytes(segment, deleted_count - dead_count);
    usage.removable_bytes += estimate_bytes(segment, dead_count);
  }
  for (const SegmentId segment_id : list_merge_backlog(table, max_merge_bytes)) {
    ++usage.backlog_segment_count;
    usage.backlog_bytes += table.get_segments().at(segment_id).stored->metadata.byte_count;
  }
}

uint64_t count_retained_rows(const TableSegment& segment, const DistributedSnapshot& snapshot,
                             bool is_retired) {
  const RowVersions& versions = segment.versions;
  PositionSet retained;
  if (is_retired) retained = make_position_range(segment.stored->metadata.row_count);
  for (const auto& [deleter, positions] : versions.get_deletions()) {
    if (!snapshot.is_finished(deleter)) {
      retained |= positions;
    } else if (is_retired) {
      retained -= positions;
    }
  }
  if (retained.isEmpty()) return 0;
  for (const auto& [creator, positions] : versions.get_insertions()) {
    if (!snapshot.is_finished(creator)) retained -= positions;
  }
  return retained.cardinality();
}

void add_table_size(const Table& table, bool lists_max_locator, StorageSize& size) {
  size.storage_id = table.get_id().storage_id;
  RowId max_row_id = kInvalidRowId;
  for (const auto& [segment_id, segment] : table.get_segments()) {
    const SegmentMetadata& metadata = segment.stored->metadata;
    max_row_id = std::max(max_row_id, metadata.max_row_id);
    ++size.segment_count;
    size.byte_count += metadata.byte_count;
    if (segment.versions.get_owner() != kInvalidGxid) continue;
    size.row_count += metadata.row_count - segment.versions.get_deleted_count();
    size.dead_row_count += segment.versions.get_deleted_count();
  }
  if (lists_max_locator && max_row_id != kInvalidRowId)
    size.max_locators.push_back(make_row_locator(table.get_id().replica.shard_id, max_row_id));
}

}  // namespace

GetStorageSizesReply measure_storage_sizes(NodeStore& store, const GetStorageSizes& request) {
  std::map<StorageId, StorageSize> sizes;
  for (const TableId table_id : store.list_table_ids(request.storage_ids)) {
    if (request.shard_ids.empty() ||
        std::ranges::count(request.shard_ids, table_id.replica.shard_id) > 0) {
      add_table_size(*store.find_table(table_id), request.lists_max_locators,
                     sizes[table_id.storage_id]);
    }
  }
  const auto values = std::views::values(sizes);
  return {{values.begin(), values.end()}};
}

GetStorageUsageReply measure_storage_usage(NodeStore& store, const GetStorageUsage& request,
                                           uint64_t max_merge_bytes) {
  GetStorageUsageReply usage;
  for (const TableId table_id : store.list_table_ids(request.storage_ids)) {
    add_table_usage(*store.find_table(table_id), max_merge_bytes, usage);
  }
  return usage;
}

uint64_t measure_retained_bytes(NodeStore& store, const DistributedSnapshot& snapshot) {
  uint64_t byte_count = 0;
  for (const TableId table_id : store.list_table_ids()) {
    const Table& table = *store.find_table(table_id);
    const bool is_retired = table.get_dropper_gxid() != kInvalidGxid;
    if (is_retired && !snapshot.is_finished(get_creator_gxid(table_id.storage_id))) continue;
    if (is_retired && snapshot.is_finished(table.get_dropper_gxid())) continue;
    for (const auto& [segment_id, segment] : table.get_segments()) {
      byte_count += estimate_bytes(segment, count_retained_rows(segment, snapshot, is_retired));
    }
  }
  return byte_count;
}

}  // namespace mpp
