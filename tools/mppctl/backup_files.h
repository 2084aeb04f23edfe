#pragma once

// The files of a backup and its manifest. docs/backup.md describes the layout.

#include <atomic>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "mppctl/cluster_config.h"
#include "storage/table/backup_part.h"

namespace mppctl {

inline constexpr char kBackupCoordinatorName[] = "coordinator";
inline constexpr char kBackupPasswordName[] = "password";

// Returns the backup's subdirectory for the data node with this index.
std::string get_backup_node_name(size_t data_index);

struct Manifest {
  // When commits were paused, by the coordinator's clock.
  std::string consistent_at;
  size_t data_node_count = 0;
  Settings settings;
  // Paths are relative to the backup. A parent precedes its children.
  std::vector<std::string> directories;
  std::map<std::string, mpp::FileSummary> files;
  // By part, one replica of each shard of the backup's map. Empty before release 0.2.1.
  std::map<std::string, std::set<mpp::ShardReplica>> replicas;
  // The active cluster version. 0 before release 0.3.0.
  uint32_t cluster_version = 0;
  // Whether the data nodes have written their parts. Always false before release 0.3.1.
  bool are_parts_on_nodes = false;
  // These two are set only in a repository, where the index objects have the list of files.
  std::string cluster_id;
  std::vector<std::string> index_objects;

  // A data node that was down has no part.
  [[nodiscard]] bool has_part(const std::string& name) const;
};

// Throws if `path` could lead out of the backup.
void check_relative_path(const fs::path& path);

std::string format_manifest(const Manifest& manifest);
// `name` is for the error message.
Manifest parse_manifest(const std::string& text, const std::string& name);

// The manifest is written last, so a backup that has one is complete.
void write_manifest(const fs::path& backup_directory, const Manifest& manifest);
// Uses the copy in a data node's part if this machine has no other.
// Throws if the manifest is absent, damaged, or names a path outside the backup.
Manifest read_manifest(const fs::path& backup_directory);

// Reports the bytes copied so far on standard error, every two seconds and at its end.
class Progress {
 public:
  explicit Progress(std::string action);
  ~Progress();

  std::atomic<uint64_t> expected_bytes = 0;
  std::atomic<uint64_t> copied_bytes = 0;

 private:
  void print_line() const;

  const std::string action_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::jthread thread_;
};

}  // namespace mppctl
