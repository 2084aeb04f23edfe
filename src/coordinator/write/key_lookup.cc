#include "coordinator/write/key_lookup.h"

#include <algorithm>
#include <map>

#include "common/batch_codec.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/write/shard_routing.h"
#include "coordinator/write/writer_wait.h"
#include "postgres/postgres_objects.h"

namespace mpp {

std::vector<std::optional<int64_t>> find_key_holders(const TableDescriptor& table,
                                                     const UniqueKey& key, const Batch& keys,
                                                     UndecidedKeyAction action) {
  struct ShardLookup {
    std::vector<uint32_t> rows;
    std::optional<PendingReply> reply;
  };
  std::map<ShardId, ShardLookup> lookups;
  const std::vector<ShardId> shard_ids = route_keys(table, key, keys);
  for (uint32_t row = 0; row < keys.row_count; ++row) lookups[shard_ids[row]].rows.push_back(row);
  const auto send_request = [&](ShardId shard_id, ShardLookup& lookup) {
    const ShardRoute leader = lock_shard_leader(shard_id);
    FindKeys request{make_lookup_context(), leader.replica, table.schema, key.key_id};
    encode_batch(lookups.size() == 1 ? keys : select_rows(keys, lookup.rows), request.keys);
    lookup.reply.emplace(leader.node_index, std::move(request));
  };
  for (auto& [shard_id, lookup] : lookups) send_request(shard_id, lookup);

  std::vector<std::optional<int64_t>> holders(keys.row_count);
  for (auto& [shard_id, lookup] : lookups) {
    std::vector<RowResult> results;
    for (;; send_request(shard_id, lookup)) {
      results = lookup.reply->await<FindKeysReply>().results;
      const auto blocked = std::ranges::find(results, RowStatus::kBlocked, &RowResult::status);
      if (blocked == results.end() || action == UndecidedKeyAction::kSkip) break;
      wait_for_writer(blocked->gxid, lock_shard_leader(shard_id).node_index);
    }
    for (size_t index = 0; index < lookup.rows.size(); ++index) {
      if (results.at(index).status != RowStatus::kOk) continue;
      holders[lookup.rows[index]] = make_row_locator(shard_id, results[index].row_id);
    }
  }
  return holders;
}

TransactionContext make_lookup_context() {
  if (ActiveSnapshotSet()) return make_read_context(GetActiveSnapshot());
  return make_read_context(LatestSnapshot().get());
}

}  // namespace mpp
