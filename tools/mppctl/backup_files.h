#pragma once

// The files of a backup and its manifest. docs/backup.md describes the layout.

#include <openssl/evp.h>

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "mppctl/cluster_config.h"

namespace mppctl {

inline constexpr char kBackupCoordinatorName[] = "coordinator";
inline constexpr char kBackupPasswordName[] = "password";

// Returns the backup's subdirectory for the data node with this index.
std::string get_backup_node_name(size_t data_index);

struct FileSummary {
  uint64_t byte_count = 0;
  std::string sha256;

  bool operator==(const FileSummary&) const = default;
};

struct Manifest {
  // When commits were paused, by the coordinator's clock.
  std::string consistent_at;
  size_t data_node_count = 0;
  Settings settings;
  // Paths are relative to the backup. A parent precedes its children.
  std::vector<std::string> directories;
  std::map<std::string, FileSummary> files;
};

// The manifest is written last, so a backup that has one is complete.
void write_manifest(const fs::path& backup_directory, const Manifest& manifest);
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

// Computes the summary of a stream of bytes, and writes them to a new file unless `path` is empty.
class FileSink {
 public:
  FileSink(fs::path path, Progress& progress);

  void append(std::string_view bytes);
  void append_file(const fs::path& source);
  // Syncs the file.
  FileSummary finish();

 private:
  void write_buffer();

  const fs::path path_;
  Progress& progress_;
  FileDescriptor file_;
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> digest_;
  std::string buffer_;
  uint64_t byte_count_ = 0;
};

}  // namespace mppctl
