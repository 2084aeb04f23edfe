#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "common/mutex.h"

namespace mpp {

// The segment files whose records a node has lost, or whose replica a damaged one has replaced. One
// of them may be the last intact copy of its rows, so they stay in a directory of their own until
// every shard has been copied and verified.
// Thread-safe. Methods throw if the disk fails.
class SalvagedFiles {
 public:
  explicit SalvagedFiles(const std::filesystem::path& segment_directory);

  // Moves the files out of the segment directory, and returns when that survives a power loss.
  void add_files(std::span<const std::string> file_names);
  // Adds a hard link to a file of the segment directory, unless that file is missing.
  void link_file(const std::string& file_name);
  void write_file(const std::string& file_name, std::string_view bytes);
  void remove_files();
  void remove_files(const std::string& content_key);

  [[nodiscard]] bool has_files() const;
  [[nodiscard]] uint64_t get_byte_count() const;
  [[nodiscard]] std::set<std::string> list_content_keys() const;
  [[nodiscard]] std::vector<std::filesystem::path> list_paths(const std::string& content_key) const;

 private:
  void create_directory() const;
  void register_file(const std::string& file_name);

  const std::filesystem::path directory_;
  mutable Mutex mutex_;
  // By file name.
  std::map<std::string, uint64_t> byte_counts_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace mpp
