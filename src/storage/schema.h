#pragma once

#include <cstdint>
#include <vector>

#include "common/shard.h"
#include "common/types.h"
#include "common/value.h"

namespace mpp {

// Identifies one physical version of a table. TRUNCATE and rewrites assign a new id.
using StorageId = uint64_t;

// Identifies the rows of one storage in one replica of a shard.
struct TableId {
  static constexpr size_t kFixedFieldCount = 2;
  ShardReplica replica;
  StorageId storage_id = 0;

  auto operator<=>(const TableId&) const = default;
};

// PostgreSQL's attribute number, or one of the hidden kInt64 columns below.
using ColumnNumber = int16_t;
// Permanently identifies a row version within a storage and shard. It is equal on all replicas.
inline constexpr ColumnNumber kRowIdColumn = -1;
// The row id of the row's first version in this shard; it survives UPDATE.
inline constexpr ColumnNumber kOriginColumn = -2;
// Not stored: scans return make_row_locator(shard id, row id).
inline constexpr ColumnNumber kRowLocatorColumn = -3;
// Not stored: a scan of several partitions returns the OID of the row's partition.
inline constexpr ColumnNumber kPartitionOidColumn = -4;
// Not stored: -1 for a row that a change scan returns as deleted, and 1 for any other row.
inline constexpr ColumnNumber kChangeSignColumn = -5;

using RowId = int64_t;
// A shard of a table can use 350,000 row ids per second for 100 years.
inline constexpr int kRowIdBits = 63 - kShardIdBits;
inline constexpr RowId kInvalidRowId = 0;

constexpr int64_t make_row_locator(ShardId shard_id, RowId row_id) {
  return (int64_t{shard_id} << kRowIdBits) | row_id;
}

constexpr ShardId get_locator_shard(int64_t row_locator) { return row_locator >> kRowIdBits; }
constexpr RowId get_locator_row_id(int64_t row_locator) {
  return row_locator & ((int64_t{1} << kRowIdBits) - 1);
}

struct ColumnSchema {
  ColumnNumber column_number = 0;
  Type type;
  // The value in segments that lack the column because it was added later.
  Value missing_value;
};

struct UniqueKey {
  // Identifies the constraint in error reports.
  uint32_t key_id = 0;
  std::vector<ColumnNumber> columns;
  bool are_nulls_distinct = true;
};

// Nodes have no catalog, so every write carries the schema.
struct TableSchema {
  StorageId storage_id = 0;
  // Ascending by column number, without dropped columns.
  std::vector<ColumnSchema> columns;
  std::vector<ColumnNumber> order_by;
  std::vector<UniqueKey> unique_keys;
  // The columns whose hash selects a row's shard. Empty for a round-robin or replicated table.
  std::vector<ColumnNumber> distribution_columns;
  // Increases whenever `order_by` may have changed within this storage.
  uint32_t design_version = 1;
};

}  // namespace mpp
