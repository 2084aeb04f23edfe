#include "coordinator/write/key_lookup.h"

#include <algorithm>

#include "common/batch_codec.h"
#include "coordinator/cluster/node_client.h"
#include "coordinator/cluster/transaction.h"
#include "coordinator/write/writer_wait.h"
#include "host/host_objects.h"

namespace mpp {

std::vector<std::optional<int64_t>> find_key_holders(const TableDescriptor& table,
                                                     const UniqueKey& key, ShardId shard_id,
                                                     const Batch& keys) {
  const ShardRoute leader = lock_shard_leader(shard_id);
  FindKeys request{.replica = leader.replica, .schema = table.schema, .key_id = key.key_id};
  encode_batch(keys, request.keys);
  for (;;) {
    request.transaction = make_lookup_context();
    const auto rows = PendingReply(leader.node_index, request).await<FindKeysReply>().results;
    const auto blocked_row = std::ranges::find(rows, RowStatus::kBlocked, &RowResult::status);
    if (blocked_row != rows.end()) {
      wait_for_writer(blocked_row->gxid, leader.node_index);
      continue;
    }
    std::vector<std::optional<int64_t>> holders(keys.row_count);
    for (size_t index = 0; index < holders.size(); ++index) {
      if (rows.at(index).status != RowStatus::kOk) continue;
      holders[index] = make_row_locator(shard_id, rows[index].row_id);
    }
    return holders;
  }
}

TransactionContext make_lookup_context() {
  if (ActiveSnapshotSet()) return make_read_context(GetActiveSnapshot());
  return make_read_context(LatestSnapshot().get());
}

}  // namespace mpp
