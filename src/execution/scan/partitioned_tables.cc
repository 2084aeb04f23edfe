#include "execution/scan/partitioned_tables.h"

#include <absl/hash/hash.h>

namespace mpp {
namespace {

void add_unions(const PlanNode& node, TableSnapshots& tables) {
  for (const PlanNode& child : node.children) add_unions(child, tables);
  const auto* scan = std::get_if<ScanOperator>(&node.operation);
  if (scan == nullptr || scan->partition_storage_ids.empty()) return;
  auto table = std::make_shared<TableSnapshot>();
  for (size_t index = 0; index < scan->partition_storage_ids.size(); ++index) {
    const auto partition = tables.find({scan->partition_storage_ids[index], scan->versions});
    if (partition == tables.end()) return;
    for (const ShardSnapshot& shard : partition->second->shards) {
      // Content ids are unique only within one storage. Without them, no scan result is cached.
      table->shards.push_back(
          {.segments = shard.segments,
           .key_directories = shard.key_directories,
           .partition_oid = scan->partition_oids.empty() ? 0 : scan->partition_oids.at(index),
           .change_sign = shard.change_sign});
    }
  }
  tables[scan->get_capture_key()] = std::move(table);
}

}  // namespace

void add_scanned_partition(ScanOperator& scan, StorageId storage_id) {
  // No real storage id has this bit.
  constexpr StorageId kUnionFlag = StorageId{1} << 63;
  if (scan.partition_storage_ids.empty()) scan.partition_storage_ids = {scan.storage_id};
  scan.partition_storage_ids.push_back(storage_id);
  scan.storage_id = absl::HashOf(scan.storage_id, storage_id) | kUnionFlag;
}

void add_partitioned_tables(const QueryPlan& plan, TableSnapshots& tables) {
  visit_roots(plan, [&](const PlanNode& root) { add_unions(root, tables); });
}

}  // namespace mpp
