#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <string>
#include <vector>

#include "common/mutex.h"

namespace mpp {

struct DamagedFile {
  std::string file_name;
  std::string message;
};

// The complete segment files that a node uses, and which of them are damaged. Thread-safe.
class DamageReport {
 public:
  void add_file(const std::string& file_name, uint64_t byte_count = 0);
  // Undoes one add_file(). Returns whether that was the last for this name.
  bool remove_file(const std::string& file_name);
  // Logs `message` unless the damage is known. Both methods ignore a file that is not in use.
  void mark_damaged(const std::string& file_name, std::string message);
  void mark_intact(const std::string& file_name);

  // Returns the size that the file was added with, or 0 if it is not in use.
  [[nodiscard]] uint64_t get_byte_count(const std::string& file_name) const;
  [[nodiscard]] std::vector<std::string> list_files() const;
  [[nodiscard]] std::vector<DamagedFile> list_damaged_files() const;

 private:
  mutable Mutex mutex_;
  absl::btree_multimap<std::string, uint64_t> byte_counts_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, std::string> messages_by_file_name_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace mpp
