#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "common/mutex.h"

namespace mpp {

// The damaged segment files that a copy has kept, because no replica could supply their rows. An
// empty file beside each one records that, so that its replica does not count as healthy after a
// restart. Thread-safe.
class UnrepairedFiles {
 public:
  explicit UnrepairedFiles(std::filesystem::path segment_directory);

  // Returns when the marker survives a power loss. Throws Error.
  void add_file(const std::string& file_name);
  void remove_file(const std::string& file_name);
  [[nodiscard]] bool has_file(const std::string& file_name) const;

 private:
  [[nodiscard]] std::filesystem::path get_marker_path(const std::string& file_name) const;

  const std::filesystem::path directory_;
  mutable Mutex mutex_;
  std::set<std::string> file_names_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace mpp
