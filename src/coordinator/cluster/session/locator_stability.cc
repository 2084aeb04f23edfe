#include "coordinator/cluster/session/locator_stability.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/error.h"
#include "postgres/server.h"

extern "C" {
#include "storage/proc.h"
}

namespace mpp {
namespace {

// The ascending ids of all shards, at the first read of each table's locators.
using FirstShardIds = absl::flat_hash_map<StorageId, std::shared_ptr<const std::vector<ShardId>>>;

FirstShardIds& get_first_shard_ids() {
  static LocalTransactionId transaction_id = InvalidLocalTransactionId;
  static FirstShardIds shard_ids;
  if (std::exchange(transaction_id, MyProc->vxid.lxid) != MyProc->vxid.lxid) shard_ids.clear();
  return shard_ids;
}

}  // namespace

void note_locator_reads(std::span<const StorageId> storage_ids, std::span<const ShardRoute> routes,
                        const ShardMap& map) {
  const auto current_ids = std::make_shared<std::vector<ShardId>>();
  for (const Shard& shard : map.shards) current_ids->push_back(shard.id);
  std::ranges::sort(*current_ids);
  for (const StorageId storage_id : storage_ids) {
    // The number of shards only grows.
    const auto entry = get_first_shard_ids().try_emplace(storage_id, current_ids).first;
    if (entry->second->size() == map.shards.size()) continue;
    for (const ShardRoute& route : routes) check_locator_shard(storage_id, route.replica.shard_id);
  }
}

void check_locator_shard(StorageId storage_id, ShardId shard_id) {
  const FirstShardIds& first_ids = get_first_shard_ids();
  const auto entry = first_ids.find(storage_id);
  if (entry == first_ids.end() || std::ranges::binary_search(*entry->second, shard_id)) return;
  throw Error(
      sqlstate::kSerializationFailure,
      fmt::format("could not serialize access due to a concurrent split into shard {}", shard_id),
      "The split has changed the ctid of rows that the transaction has read.",
      "Retry the transaction.");
}

}  // namespace mpp
