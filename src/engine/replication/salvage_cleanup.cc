#include "engine/replication/salvage_cleanup.h"

#include "common/log.h"

namespace mpp {
namespace {

constexpr int kMaxPassCount = 8;

struct LeaderFile {
  const Shard* shard = nullptr;
  std::string content_key;
  // SegmentReference::content_key.
  std::string export_key;

  auto operator<=>(const LeaderFile&) const = default;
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
          files.push_back({&shard, get_reference_key(entry.segment), entry.segment.content_key});
      }
    }
  };
  add_files(map.replicated_shard);
  for (const Shard& shard : map.shards) add_files(shard);
  return files;
}

// Skips `verified_files`, and adds to them. Returns false if a leader has removed one of `files`,
// so that its rows may be in a file that is not among them. Throws Error if a file is damaged.
bool try_verify_files(const ReplicationEnvironment& environment, std::span<const LeaderFile> files,
                      size_t copy_count, std::set<LeaderFile>& verified_files) {
  bool is_complete = true;
  for (const LeaderFile& file : files) {
    const Shard& shard = *file.shard;
    if (verified_files.contains(file) || (shard.id != kReplicatedShardId &&
                                          shard.replicas.size() >= std::max<size_t>(copy_count, 2)))
      continue;
    const ReadSegmentBytesReply reply =
        environment.verify_remote_file(shard.get_leader_node(), file.export_key);
    if (reply.is_damaged)
      throw_error(sqlstate::kDataCorrupted, "shard {} has a damaged file", shard.id);
    if (reply.bytes) verified_files.insert(file);
    is_complete &= reply.bytes.has_value();
  }
  return is_complete;
}

}  // namespace

void remove_obsolete_salvaged_files(const ReplicationEnvironment& environment, size_t copy_count) {
  const std::shared_ptr<const ShardMap> map = environment.announced_map;
  if (map->shards.empty()) return;
  SalvagedFiles& salvaged_files = environment.files.get_salvaged_files();
  try {
    std::set<std::string> obsolete_keys = salvaged_files.list_content_keys();
    std::set<LeaderFile> verified_files;
    for (int pass_count = 1;; ++pass_count) {
      const std::vector<LeaderFile> files = list_leader_files(environment, *map);
      for (const LeaderFile& file : files) obsolete_keys.erase(file.content_key);
      if (obsolete_keys.empty()) return;
      if (try_verify_files(environment, files, copy_count, verified_files)) break;
      if (pass_count == kMaxPassCount) {
        throw_error(sqlstate::kSerializationFailure,
                    "the leaders' files have changed during each of {} verifications", pass_count);
      }
    }
    for (const std::string& content_key : obsolete_keys) salvaged_files.remove_files(content_key);
  } catch (const Error& error) {
    write_log(fmt::format("the obsolete salvaged files are kept: {}", error.what()));
  }
}

}  // namespace mpp
