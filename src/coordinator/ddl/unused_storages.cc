// The SQL function through which mppctl frees the rows of the tables whose drop a recovered shard
// has lost.

#include "common/serialization.h"
#include "coordinator/access/table_storage.h"
#include "coordinator/catalog/storage_file.h"
#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "utils/xid8.h"
#include "varatt.h"
}

namespace mpp {
namespace {

// Only the catalogs have the temporary tables, and only the files depend on no caller. A storage
// is used if either has it.
void retire_unused_storages(std::string_view descriptions, Gxid listing_xmin) {
  std::set<StorageId> used_ids = list_cluster_storages();
  for (ByteReader reader(descriptions); !reader.get_remaining_bytes().empty();)
    used_ids.insert(reader.read<StorageDistribution>().storage_id);
  const std::shared_ptr<const ShardMap> map = get_shard_map();
  std::map<NodeIndex, GetStorageSizes> requests;
  for (const Shard& shard : map->shards)
    requests[shard.get_leader_node()].shard_ids.push_back(shard.id);
  requests[map->replicated_shard.get_leader_node()].shard_ids.push_back(kReplicatedShardId);
  std::set<StorageId> unused_ids;
  for (const auto& [node_index, reply] : request_from_nodes<GetStorageSizesReply>(requests)) {
    for (const StorageSize& size : reply.storages) {
      if (!used_ids.contains(size.storage_id) && get_creator_gxid(size.storage_id) < listing_xmin)
        unused_ids.insert(size.storage_id);
    }
  }
  retire_storages({unused_ids.begin(), unused_ids.end()});
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_retire_unused_storages);
Datum mpp_retire_unused_storages(PG_FUNCTION_ARGS) {
  bytea* descriptions = PG_GETARG_BYTEA_PP(0);
  mpp::call_cpp([&] {
    mpp::retire_unused_storages({VARDATA_ANY(descriptions), VARSIZE_ANY_EXHDR(descriptions)},
                                U64FromFullTransactionId(PG_GETARG_FULLTRANSACTIONID(1)));
  });
  PG_RETURN_VOID();
}
}
