#include "coordinator/write/key_lookup.h"

#include <algorithm>
#include <map>

#include "common/batch_codec.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/write/row_wait.h"
#include "coordinator/write/shard_routing.h"
#include "coordinator/write/writer_wait.h"
#include "postgres/postgres_objects.h"

namespace mpp {
namespace {

// A lookup needs no lock, so it first waits only for the writer, and not for the transactions that
// have queued for the row. It joins their queue if they keep overtaking it.
class KeyWaiter {
 public:
  KeyWaiter(const TableDescriptor& table, ShardId shard_id)
      : relation_oid_(table.relation_oid), shard_id_(shard_id) {}

  void wait_for_holder(const RowResult& conflict) {
    constexpr int kMaxUnqueuedWaitCount = 2;
    if (std::exchange(origin_, conflict.origin) != conflict.origin) {
      queue_position_.reset();
      wait_count_ = 0;
    }
    if (++wait_count_ <= kMaxUnqueuedWaitCount)
      return wait_for_writer(conflict.gxid, lock_shard_leader(shard_id_).node_index);
    if (!relation_) relation_.emplace(relation_oid_, NoLock);
    if (!queue_position_) queue_position_.emplace(relation_->get(), RowLockMode::kNoKeyExclusive);
    queue_position_->wait_for_holder(shard_id_, conflict);
  }

 private:
  Oid relation_oid_;
  ShardId shard_id_;
  RowId origin_ = kInvalidRowId;
  int wait_count_ = 0;
  std::optional<OpenRelation> relation_;
  std::optional<RowWaiter> queue_position_;
};

}  // namespace

std::vector<std::optional<int64_t>> find_key_holders(const TableDescriptor& table,
                                                     const UniqueKey& key, const Batch& keys,
                                                     UndecidedKeyAction action) {
  struct ShardLookup {
    std::vector<uint32_t> rows;
    std::optional<PendingReply> reply;
  };
  std::map<ShardId, ShardLookup> lookups;
  const bool is_routed = table.can_route_key(key.columns);
  const std::vector<ShardId> shard_ids =
      is_routed ? route_keys(table, key, keys) : list_table_shards(false);
  for (uint32_t row = 0; row < keys.row_count; ++row) {
    for (const ShardId shard_id : is_routed ? std::span(shard_ids).subspan(row, 1) : shard_ids)
      lookups[shard_id].rows.push_back(row);
  }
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
    KeyWaiter waiter(table, shard_id);
    for (;; send_request(shard_id, lookup)) {
      results = lookup.reply->await<FindKeysReply>().results;
      const auto blocked = std::ranges::find(results, RowStatus::kBlocked, &RowResult::status);
      if (blocked == results.end() || action == UndecidedKeyAction::kSkip) break;
      waiter.wait_for_holder(*blocked);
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
