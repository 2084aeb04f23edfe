#include "storage/table/version1_records.h"

#include "common/serialization.h"

namespace mpp {
namespace {

// These structures define format version 1, and must not change.
struct Version1Node {
  uint64_t vote_number;
  uint64_t epoch_id;
  Gxid position;
  uint64_t cluster_id;
  NodeIndex node_index;
  uint32_t timeline;
  uint64_t commit_position;
};

struct Version1Prepared {
  Gxid gxid;
  int64_t prepared_at;
  std::vector<std::pair<StorageId, std::vector<std::pair<RowLockMode, std::string>>>> locks;
  std::vector<StorageId> dropped_storage_ids;
};

struct Version1Table {
  StorageId storage_id;
  RowId next_row_id;
  Gxid removed_move_horizon;
};

struct Version1Segment {
  StorageId storage_id;
  uint32_t row_count;
  uint64_t byte_count;
  uint64_t decoded_byte_count;
  RowId min_row_id;
  RowId max_row_id;
  bool has_consecutive_row_ids;
  uint64_t column_set_hash;
  std::vector<ColumnNumber> order_by;
  std::vector<std::vector<ColumnNumber>> unique_keys;
  std::vector<ColumnNumber> lookup_columns;
  std::string file_name;
  EncodedStamps insertions;
  std::string bytes;
};

struct Version1Deletion {
  StorageId storage_id;
  RecordId segment_id;
  EncodedStamps deletions;
  std::string moved_positions;
};

using Version1Record = std::variant<Version1Node, CoverageRecord, Version1Prepared, Version1Table,
                                    Version1Segment, Version1Deletion>;

using Version1Format =
    PositionalRecordFormat<FirstFields<Version1Node, 7>, FirstFields<Version1Prepared, 4>,
                           FirstFields<Version1Table, 3>, FirstFields<Version1Segment, 14>,
                           FirstFields<Version1Deletion, 4>>;

TableId make_table_id(StorageId storage_id) { return {kVersion1Replica, storage_id}; }

Record convert_record(const Version1Node& old) {
  return NodeRecord{old.vote_number,
                    {.epoch_id = old.epoch_id,
                     .position = old.position,
                     .cluster_id = old.cluster_id,
                     .node_index = old.node_index,
                     .timeline = old.timeline,
                     .commit_position = old.commit_position}};
}

Record convert_record(const CoverageRecord& old) { return old; }

Record convert_record(const Version1Prepared& old) {
  PreparedRecord record{.gxid = old.gxid, .prepared_at = old.prepared_at};
  for (const auto& [storage_id, locks] : old.locks) {
    record.locks.push_back({make_table_id(storage_id), locks});
  }
  for (const StorageId storage_id : old.dropped_storage_ids) {
    record.dropped_table_ids.push_back(make_table_id(storage_id));
  }
  return record;
}

Record convert_record(const Version1Table& old) {
  return TableRecord{make_table_id(old.storage_id), old.next_row_id, old.removed_move_horizon};
}

Record convert_record(const Version1Segment& old) {
  const SegmentDesign design{old.order_by, old.unique_keys};
  SegmentMetadata metadata{.row_count = old.row_count,
                           .byte_count = old.byte_count,
                           .decoded_byte_count = old.decoded_byte_count,
                           .min_row_id = old.min_row_id,
                           .max_row_id = old.max_row_id,
                           .has_consecutive_row_ids = old.has_consecutive_row_ids,
                           .column_set_hash = old.column_set_hash,
                           .design = design,
                           .lookup_columns = old.lookup_columns,
                           .file_name = old.file_name};
  return SegmentRecord{make_table_id(old.storage_id), std::move(metadata), old.insertions,
                       old.bytes};
}

Record convert_record(const Version1Deletion& old) {
  return DeletionRecord{make_table_id(old.storage_id), old.segment_id, old.deletions,
                        old.moved_positions};
}

}  // namespace

Record convert_version1_record(std::string_view value) {
  return std::visit(
      [](const auto& old) { return convert_record(old); },
      deserialize<Version1Record>(value.substr(1), sqlstate::kDataCorrupted, Version1Format()));
}

}  // namespace mpp
