#include "mppctl/backup_shards.h"

#include <algorithm>

#include "engine/control/cluster_layout.h"
#include "mppctl/backup_wal.h"
#include "mppctl/coordinator_files.h"
#include "mppctl/data_directory.h"

namespace mppctl {
namespace {

std::string describe_shard(mpp::ShardId shard_id) {
  return shard_id == mpp::kReplicatedShardId ? "the replicated tables"
                                             : fmt::format("shard {}", shard_id);
}

std::string get_layout_path() {
  return fmt::format("{}/{}", kBackupCoordinatorName, kLayoutFilePath);
}

// src/coordinator/cluster/README.md describes the file.
mpp::ShardMap read_layout_file(const fs::path& path) {
  const std::string file = read_file(path).value();
  return mpp::decode_layout(read_format_version(file), read_payload(file)).map;
}

bool has_layout_change_in_wal(const fs::path& backup_directory) {
  return has_wal_record(backup_directory / kBackupCoordinatorName,
                        "--relation=1664/0/" + fs::path(kLayoutFilePath).filename().string());
}

}  // namespace

std::vector<mpp::Shard> list_shards(const mpp::ShardMap& map) {
  std::vector<mpp::Shard> shards = map.shards;
  shards.push_back(map.replicated_shard);
  return shards;
}

void check_part_replicas(const Manifest& manifest, const std::string& part_name,
                         const fs::path& part_directory) {
  const auto entry = manifest.replicas.find(part_name);
  if (entry == manifest.replicas.end()) return;
  const std::set<mpp::ShardReplica> replicas = mpp::list_part_replicas(part_directory);
  for (const mpp::ShardReplica replica : entry->second) {
    if (replicas.contains(replica)) continue;
    throw_error("the backup is incomplete: part \"{}\" lacks {}", part_name,
                describe_shard(replica.shard_id));
  }
}

void check_no_part_is_omitted(const Manifest& manifest) {
  // Release 0.1.0 had no layout file, and one shard on each node.
  const bool has_layout = manifest.files.contains(get_layout_path());
  for (size_t index = 0; index < manifest.data_node_count; ++index) {
    const std::string name = get_backup_node_name(index);
    if ((!has_layout || manifest.replicas.contains(name)) && !manifest.has_part(name))
      throw_error("the backup is incomplete: it has no part \"{}\"", name);
  }
}

bool try_check_layout_file(const Manifest& manifest, const fs::path& backup_directory) {
  if (!manifest.replicas.empty() || !manifest.files.contains(get_layout_path())) return true;
  if (has_layout_change_in_wal(backup_directory)) return false;
  std::map<size_t, std::set<mpp::ShardReplica>> replicas_by_node;
  for (size_t index = 0; index < manifest.data_node_count; ++index) {
    if (const std::string name = get_backup_node_name(index); manifest.has_part(name))
      replicas_by_node[index] = mpp::list_part_replicas(backup_directory / name);
  }
  for (const mpp::Shard& shard :
       list_shards(read_layout_file(backup_directory / get_layout_path()))) {
    if (std::ranges::none_of(shard.replicas, [&](mpp::ReplicaLocation location) {
          return replicas_by_node[location.node_index].contains({shard.id, location.replica_id});
        })) {
      throw_error("the backup is incomplete: no part has {}", describe_shard(shard.id));
    }
  }
  return true;
}

}  // namespace mppctl
