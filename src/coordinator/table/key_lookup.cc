#include "coordinator/table/key_lookup.h"

#include <algorithm>

#include "common/batch_codec.h"
#include "coordinator/cluster/node_client.h"
#include "coordinator/table/row_cache.h"
#include "coordinator/table/row_wait.h"
#include "coordinator/table/table_writer.h"

namespace mpp {

std::vector<NodeIndex> locate_keys(const TableDescriptor& table, const UniqueKey& key,
                                   const Batch& keys) {
  if (table.placement != Placement::kHash) return std::vector<NodeIndex>(keys.row_count, 0);
  std::vector<Vector> distribution_key;
  for (const ColumnNumber column : table.distribution_columns) {
    distribution_key.push_back(
        keys.columns.at(std::ranges::find(key.columns, column) - key.columns.begin()));
  }
  return hash_to_nodes(distribution_key);
}

std::vector<std::optional<int64_t>> find_key_holders(const TableDescriptor& table,
                                                     const UniqueKey& key, NodeIndex node_index,
                                                     const Batch& keys) {
  FindKeys request{.schema = table.schema, .key_id = key.key_id};
  encode_batch(keys, request.keys);
  for (;;) {
    request.transaction = make_lookup_context();
    const auto rows = PendingReply(node_index, request).await<FindKeysReply>().results;
    const auto blocked_row = std::ranges::find(rows, RowStatus::kBlocked, &RowResult::status);
    if (blocked_row != rows.end()) {
      wait_for_writer(blocked_row->gxid, node_index);
      continue;
    }
    std::vector<std::optional<int64_t>> holders(keys.row_count);
    for (size_t index = 0; index < holders.size(); ++index) {
      if (rows.at(index).status != RowStatus::kOk) continue;
      holders[index] = make_row_locator(node_index, rows[index].row_id);
    }
    return holders;
  }
}

}  // namespace mpp
