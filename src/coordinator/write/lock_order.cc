#include "coordinator/write/lock_order.h"

#include <algorithm>
#include <map>

#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/write/key_lookup.h"
#include "coordinator/write/shard_routing.h"

namespace mpp {
namespace {

constexpr size_t kMaxRequestRowCount = 8192;

void replace_with_origins(StorageId storage_id, std::span<int64_t> locators) {
  struct ShardRequest {
    std::vector<RowId> row_ids;
    std::vector<size_t> indexes;
    std::optional<PendingReply> reply;
  };
  std::map<ShardId, ShardRequest> shards;
  for (size_t index = 0; index < locators.size(); ++index) {
    ShardRequest& shard = shards[get_locator_shard(locators[index])];
    shard.row_ids.push_back(get_locator_row_id(locators[index]));
    shard.indexes.push_back(index);
  }
  for (auto& [shard_id, shard] : shards) {
    const ShardRoute leader = lock_shard_leader(shard_id);
    // A schema without columns reads no values.
    shard.reply.emplace(leader.node_index, ReadRowVersions{.transaction = make_lookup_context(),
                                                           .replica = leader.replica,
                                                           .schema = {.storage_id = storage_id},
                                                           .row_ids = std::move(shard.row_ids)});
  }
  for (auto& [shard_id, shard] : shards) {
    const std::vector<RowResult> results = shard.reply->await<RowVersionsReply>().results;
    for (size_t index = 0; index < shard.indexes.size(); ++index) {
      locators[shard.indexes[index]] = make_row_locator(shard_id, results.at(index).origin);
    }
  }
}

}  // namespace

std::vector<int64_t> read_origin_locators(const TableDescriptor& table,
                                          std::span<const int64_t> locators) {
  std::vector<int64_t> origins(locators.begin(), locators.end());
  for (std::span<int64_t> remaining = origins; !remaining.empty();) {
    const size_t row_count = std::min(remaining.size(), kMaxRequestRowCount);
    replace_with_origins(table.schema.storage_id, remaining.first(row_count));
    remaining = remaining.subspan(row_count);
  }
  return origins;
}

}  // namespace mpp
