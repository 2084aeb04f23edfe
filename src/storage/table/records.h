#pragma once

// The records that a node keeps in its DurableStore. A value is kRecordFormatVersion, as one byte,
// followed by serialize(Record).

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <tuple>
#include <utility>
#include <variant>
#include <vector>

#include "common/error.h"
#include "storage/column_bounds.h"
#include "storage/schema.h"
#include "transaction/epoch.h"
#include "transaction/row_lock_mode.h"
#include "transaction/snapshot.h"

namespace mpp {

inline constexpr uint8_t kRecordFormatVersion = 3;

using RecordId = uint64_t;
inline constexpr RecordId kInvalidRecordId = 0;
inline constexpr RecordId kNodeRecordId = 1;
inline constexpr RecordId kCoverageRecordId = 2;

struct NodeRecord {
  uint64_t vote_number = 0;
  EpochPosition epoch;
};

struct CoverageRecord {
  LiveSnapshots coverage;
};

// Exists from the vote until the transaction is settled. A gxid in a segment or deletion record is
// committed unless a PreparedRecord names it, so a commit only has to erase this record.
struct PreparedRecord {
  struct TableLocks {
    TableId table_id;
    std::vector<std::pair<RowLockMode, std::string>> origins_by_mode;
  };

  Gxid gxid = kInvalidGxid;
  int64_t prepared_at = 0;
  std::vector<TableLocks> locks;
  std::vector<TableId> dropped_table_ids;
  // The subset that the commit retires instead of removing it.
  std::vector<TableId> retired_table_ids;
};

// The newest committed design of a table that a replica has learned of. Merges apply it to their
// outputs, whatever design their inputs have. It affects no result.
struct TableDesign {
  // See TableSchema::design_version. 0 if the design is unknown.
  uint32_t version = 0;
  std::vector<ColumnNumber> order_by;

  bool operator==(const TableDesign&) const = default;
};

// The state of a table that cannot be derived from its segments once cleanup has removed rows: the
// next unused row id, the bound that Table::may_have_removed_move() tests, and the design.
struct TableRecord {
  TableId table_id;
  RowId next_row_id = 1;
  Gxid removed_move_horizon = kInvalidGxid;
  TableDesign design;
  // Set if the table is retired: this committed transaction has dropped it, and cleanup removes it
  // once no covered snapshot sees the table's creator without seeing that transaction.
  Gxid dropper_gxid = kInvalidGxid;
};

// The physical design that a segment was written with.
struct SegmentDesign {
  std::vector<ColumnNumber> order_by;
  std::vector<std::vector<ColumnNumber>> unique_keys;
  // A split hashes these columns to find the new shard of each row.
  std::vector<ColumnNumber> distribution_columns;
  // The TableDesign::version that `order_by` belongs to.
  uint32_t version = 0;

  // Ignores `version`, since a segment needs no rewrite for that alone.
  bool operator==(const SegmentDesign& other) const {
    return std::tie(order_by, unique_keys, distribution_columns) ==
           std::tie(other.order_by, other.unique_keys, other.distribution_columns);
  }
};

// What the store needs to know about a segment without reading it.
struct SegmentMetadata {
  uint32_t row_count = 0;
  uint64_t byte_count = 0;
  // The memory that the rows take as vectors.
  uint64_t decoded_byte_count = 0;
  RowId min_row_id = kInvalidRowId;
  RowId max_row_id = kInvalidRowId;
  // The row id at position p is min_row_id + p.
  bool has_consecutive_row_ids = false;
  // A hash of the stored column numbers and types. Only segments with equal hashes are merged.
  uint64_t column_set_hash = 0;
  SegmentDesign design;
  // The most selective column of each unique key.
  std::vector<ColumnNumber> lookup_columns;
  // Empty if the segment is held in its record.
  std::string file_name;
  // Empty if unknown.
  std::vector<ColumnBounds> column_bounds;
};

using EncodedStamps = std::vector<std::pair<Gxid, std::string>>;

// Never updated. Its record id identifies the segment.
struct SegmentRecord {
  TableId table_id;
  SegmentMetadata metadata;
  EncodedStamps insertions;
  std::string bytes;
};

// Never updated. Holds either one transaction's delete marks, or many committed ones.
struct DeletionRecord {
  TableId table_id;
  RecordId segment_id = kInvalidRecordId;
  EncodedStamps deletions;
  // Empty if there are none.
  std::string moved_positions;
};

// The tables of format version 1 belong to this replica until UpgradeStorages assigns their shards.
inline constexpr ShardReplica kVersion1Replica = {kInvalidShardId, kInitialReplicaId};

// Exists for each replica that the node holds.
struct ReplicaRecord {
  ShardReplica replica;
  // False once the node has been found to have an old disk.
  bool is_complete = true;
};

enum class OriginStampKind : uint8_t {
  // `gxid` has made a key update of the rows; see kKeyUpdateMode.
  kKeyUpdate,
  // Cleanup has removed the moved last versions of the rows. No later gxid has moved them.
  kRemovedMove,
};

// Never updated. One set of an OriginStamps.
struct OriginStampRecord {
  TableId table_id;
  OriginStampKind kind = OriginStampKind::kKeyUpdate;
  Gxid gxid = kInvalidGxid;
  // encode_set() of a Roaring64Map.
  std::string origins;
};

using Record = std::variant<NodeRecord, CoverageRecord, PreparedRecord, TableRecord, SegmentRecord,
                            DeletionRecord, ReplicaRecord, OriginStampRecord>;

std::string encode_record(const Record& record);
// Also reads format versions 1 and 2. Throws Error(kDataCorrupted) on malformed input or an unknown
// format version.
Record decode_record(RecordId record_id, std::string_view value);

// Roaring's portable format.
template <typename Set>
std::string encode_set(Set set) {
  set.runOptimize();
  std::string bytes(set.getSizeInBytes(), '\0');
  set.write(bytes.data());
  return bytes;
}

template <typename Set>
Set decode_set(std::string_view bytes) {
  try {
    return Set::readSafe(bytes.data(), bytes.size());
  } catch (const std::runtime_error& error) {
    throw_error(sqlstate::kDataCorrupted, "a stored row set is malformed: {}", error.what());
  }
}

}  // namespace mpp
