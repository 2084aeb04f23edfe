#pragma once

// The messages between a WriteOperator and the session.

#include <cstdint>
#include <string>
#include <vector>

#include "common/types.h"

namespace mpp {

// The rows of one table or partition on one node, whether written or not.
struct RelationRowCounts {
  uint32_t relation_oid = 0;
  // Indexed by RowAction. Rows without an outcome count as kInsert.
  std::vector<uint64_t> row_counts;
};

struct WriteReport {
  NodeIndex node_index = 0;
  // The table or partition of the rows below.
  uint32_t relation_oid = 0;
  // The node has its first rows for these partitions. The session locks them, and sends a
  // vector with a serialized WriteOperator for each on the stream get_partition_stream_id().
  std::vector<uint32_t> requested_partition_oids;
  // Only in a node's last report.
  std::vector<RelationRowCounts> relations;
  // Empty, or encode_batch() of the columns that ClaimedInput lists.
  std::string deferred_rows;
  std::string changed_rows;
  // Empty, or encode_batch() of rows that met a constraint or a key conflict. The session raises
  // the error, or waits for the other transaction and writes them.
  std::string unwritten_rows;
  bool has_violation = false;
  // Empty, or for each of WriteOperator::foreign_keys the encode_batch() of values of new rows.
  std::vector<std::string> foreign_key_values;
};

constexpr uint32_t get_partition_stream_id(uint32_t plan_node_id) {
  return plan_node_id | 1U << 31;
}

}  // namespace mpp
