#include "engine/replication/salvage_cleanup.h"

#include "common/log.h"

namespace mpp {
namespace {

struct LeaderFile {
  const Shard* shard = nullptr;
  std::string content_key;
};

std::vector<LeaderFile> list_leader_files(const ReplicationEnvironment& environment,
                                          const ShardMap& map) {
  std::vector<LeaderFile> files;
  const auto add_files = [&](const Shard& shard) {
    // This node's own copy has verified the shard's files, and linked the salvaged ones.
    if (shard.find_replica(environment.node_index) != nullptr) return;
    const ReplicaLocation leader = shard.replicas.front();
    const auto manifest =
        environment.peers.await_reply<ReplicaManifest>(environment.peers.send_request(
            leader.node_index, GetReplicaManifest{{shard.id, leader.replica_id}}));
    for (const TableManifest& table : manifest.tables) {
      for (const SegmentManifest& entry : table.segments) {
        if (!entry.segment.metadata.file_name.empty())
          files.push_back({&shard, entry.segment.content_key});
      }
    }
  };
  add_files(map.replicated_shard);
  for (const Shard& shard : map.shards) add_files(shard);
  return files;
}

}  // namespace

void remove_obsolete_salvaged_files(const ReplicationEnvironment& environment, size_t copy_count) {
  const std::shared_ptr<const ShardMap> map = environment.announced_map;
  if (map->shards.empty()) return;
  SalvagedFiles& salvaged_files = environment.files.get_salvaged_files();
  try {
    std::set<std::string> obsolete_keys = salvaged_files.list_content_keys();
    const std::vector<LeaderFile> files = list_leader_files(environment, *map);
    for (const LeaderFile& file : files) obsolete_keys.erase(file.content_key);
    if (obsolete_keys.empty()) return;
    for (const auto& [shard, content_key] : files) {
      if (shard->id != kReplicatedShardId &&
          shard->replicas.size() >= std::max<size_t>(copy_count, 2))
        continue;
      if (environment.verify_remote_file(shard->get_leader_node(), content_key).is_damaged)
        throw_error(sqlstate::kDataCorrupted, "shard {} has a damaged file", shard->id);
    }
    for (const std::string& content_key : obsolete_keys) salvaged_files.remove_files(content_key);
  } catch (const Error& error) {
    write_log(fmt::format("the obsolete salvaged files are kept: {}", error.what()));
  }
}

}  // namespace mpp
