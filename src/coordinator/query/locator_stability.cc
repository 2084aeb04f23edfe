#include "coordinator/query/locator_stability.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/error.h"
#include "planner/plan_tree.h"
#include "postgres/server.h"

extern "C" {
#include "storage/proc.h"
}

namespace mpp {
namespace {

struct LocatorReads {
  LocalTransactionId transaction_id = InvalidLocalTransactionId;
  // The ascending ids of all shards, at the first read of each table's locators.
  absl::flat_hash_map<StorageId, std::shared_ptr<const std::vector<ShardId>>> first_shard_ids;
};

LocatorReads reads;

bool reads_locators(const ScanOperator& scan) {
  return !scan.is_replicated && std::ranges::any_of(scan.columns, [](const ScanColumn& column) {
    return column.schema.column_number == kRowLocatorColumn;
  });
}

std::vector<ShardId> list_sorted_shard_ids(const ShardMap& map) {
  std::vector<ShardId> shard_ids;
  for (const Shard& shard : map.shards) shard_ids.push_back(shard.id);
  std::ranges::sort(shard_ids);
  return shard_ids;
}

void check_shards_existed(const ShardAssignment& routes, const std::vector<ShardId>& shard_ids) {
  for (const ShardRoute& route : routes) {
    if (std::ranges::binary_search(shard_ids, route.replica.shard_id)) continue;
    throw Error(sqlstate::kSerializationFailure,
                fmt::format("could not serialize access due to a concurrent split into shard {}",
                            route.replica.shard_id),
                "The split has changed the ctid of rows that the transaction has read.",
                "Retry the transaction.");
  }
}

}  // namespace

void check_locator_stability(const QueryPlan& plan, const ShardMap& map) {
  if (reads.transaction_id != MyProc->vxid.lxid) reads = {MyProc->vxid.lxid};
  std::shared_ptr<const std::vector<ShardId>> current_ids;
  const auto check_storage = [&](StorageId storage_id) {
    if (!current_ids)
      current_ids = std::make_shared<std::vector<ShardId>>(list_sorted_shard_ids(map));
    const auto& first_ids =
        reads.first_shard_ids.try_emplace(storage_id, current_ids).first->second;
    // The number of shards only grows.
    if (first_ids->size() != map.shards.size()) check_shards_existed(plan.shards, *first_ids);
  };
  const auto check_scan = [&](const PlanNode& node) {
    const auto* scan = std::get_if<ScanOperator>(&node.operation);
    if (scan == nullptr || !reads_locators(*scan)) return;
    if (scan->partition_storage_ids.empty()) check_storage(scan->storage_id);
    std::ranges::for_each(scan->partition_storage_ids, check_storage);
  };
  visit_roots(plan, [&](const PlanNode& root) { visit_plan(root, check_scan); });
}

}  // namespace mpp
