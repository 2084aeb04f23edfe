#include "execution/scan/partitioned_tables.h"

namespace mpp {
namespace {

void add_unions(const PlanNode& node, decltype(QueryEnvironment::tables)& tables) {
  for (const PlanNode& child : node.children) add_unions(child, tables);
  const auto* scan = std::get_if<ScanOperator>(&node.operation);
  if (scan == nullptr || scan->partition_storage_ids.empty()) return;
  auto table = std::make_shared<TableSnapshot>();
  for (const StorageId storage_id : scan->partition_storage_ids) {
    const auto partition = tables.find(storage_id);
    if (partition == tables.end()) return;
    std::ranges::copy(partition->second->shards, std::back_inserter(table->shards));
  }
  // Content ids are unique only within one storage. Without them, no result of the scan is cached.
  for (ShardSnapshot& shard : table->shards) shard.content_id = 0;
  tables[scan->storage_id] = std::move(table);
}

}  // namespace

void add_partitioned_tables(const QueryPlan& plan, decltype(QueryEnvironment::tables)& tables) {
  visit_roots(plan, [&](const PlanNode& root) { add_unions(root, tables); });
}

}  // namespace mpp
