#include "storage/table/salvaged_files.h"

#include <fmt/format.h>

#include <utility>

#include "common/log.h"
#include "common/small_file.h"

namespace mpp {

namespace fs = std::filesystem;

SalvagedFiles::SalvagedFiles(const fs::path& segment_directory)
    : directory_(segment_directory / "salvaged") {
  std::error_code missing_directory_error;
  for (const auto& entry : fs::directory_iterator(directory_, missing_directory_error))
    file_names_.insert(entry.path().filename());
}

void SalvagedFiles::add_files(std::span<const std::string> file_names) {
  fs::create_directory(directory_);
  for (const std::string& file_name : file_names)
    fs::rename(directory_.parent_path() / file_name, directory_ / file_name);
  flush_path(directory_);
  flush_path(directory_.parent_path());
  write_log(
      fmt::format("{} segment files have no record, and stay in \"{}\" until every shard has all "
                  "its replicas",
                  file_names.size(), directory_.string()));
  const MutexLock lock(mutex_);
  file_names_.insert(file_names.begin(), file_names.end());
}

void SalvagedFiles::create_directory() const {
  if (fs::create_directory(directory_)) flush_path(directory_.parent_path());
}

void SalvagedFiles::link_file(const std::string& file_name) {
  const fs::path source_path = directory_.parent_path() / file_name;
  if (!fs::exists(source_path)) return;
  create_directory();
  if (!fs::exists(directory_ / file_name))
    fs::create_hard_link(source_path, directory_ / file_name);
  flush_path(directory_);
  const MutexLock lock(mutex_);
  file_names_.insert(file_name);
}

void SalvagedFiles::write_file(const std::string& file_name, std::string_view bytes) {
  create_directory();
  replace_file_durably(directory_ / file_name, bytes);
  const MutexLock lock(mutex_);
  file_names_.insert(file_name);
}

void SalvagedFiles::remove_files() {
  {
    const MutexLock lock(mutex_);
    if (std::exchange(file_names_, {}).empty()) return;
  }
  fs::remove_all(directory_);
}

bool SalvagedFiles::has_files() const {
  const MutexLock lock(mutex_);
  return !file_names_.empty();
}

std::vector<fs::path> SalvagedFiles::list_paths(const std::string& content_key) const {
  const std::string prefix = content_key + ".";
  std::vector<fs::path> paths;
  const MutexLock lock(mutex_);
  for (auto name = file_names_.lower_bound(prefix);
       name != file_names_.end() && name->starts_with(prefix); ++name) {
    paths.push_back(directory_ / *name);
  }
  return paths;
}

}  // namespace mpp
