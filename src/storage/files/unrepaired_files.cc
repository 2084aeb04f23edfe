#include "storage/files/unrepaired_files.h"

#include <fstream>

#include "common/small_file.h"

namespace mpp {
namespace {

constexpr char kMarkerExtension[] = ".unrepaired";

}  // namespace

UnrepairedFiles::UnrepairedFiles(std::filesystem::path segment_directory)
    : directory_(std::move(segment_directory)) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, ignored)) {
    if (entry.path().extension() == kMarkerExtension) file_names_.insert(entry.path().stem());
  }
}

std::filesystem::path UnrepairedFiles::get_marker_path(const std::string& file_name) const {
  return directory_ / (file_name + kMarkerExtension);
}

void UnrepairedFiles::add_file(const std::string& file_name) {
  if (has_file(file_name)) return;
  const std::filesystem::path path = get_marker_path(file_name);
  check_file_operation(std::ofstream(path).is_open(), "create", path);
  flush_path(path);
  flush_path(directory_);
  const MutexLock lock(mutex_);
  file_names_.insert(file_name);
}

void UnrepairedFiles::remove_file(const std::string& file_name) {
  {
    const MutexLock lock(mutex_);
    if (file_names_.erase(file_name) == 0) return;
  }
  // A remaining marker has no effect on an intact file, and file names are never reused.
  std::error_code ignored;
  std::filesystem::remove(get_marker_path(file_name), ignored);
}

bool UnrepairedFiles::has_file(const std::string& file_name) const {
  const MutexLock lock(mutex_);
  return file_names_.contains(file_name);
}

}  // namespace mpp
