#include "storage/files/salvaged_files.h"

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
    register_file(entry.path().filename());
}

void SalvagedFiles::register_file(const std::string& file_name) {
  std::error_code error;
  const uint64_t byte_count = fs::file_size(directory_ / file_name, error);
  const MutexLock lock(mutex_);
  byte_counts_[file_name] = error ? 0 : byte_count;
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
  for (const std::string& file_name : file_names) register_file(file_name);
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
  register_file(file_name);
}

void SalvagedFiles::write_file(const std::string& file_name, std::string_view bytes) {
  create_directory();
  replace_file_durably(directory_ / file_name, bytes);
  register_file(file_name);
}

void SalvagedFiles::remove_files() {
  {
    const MutexLock lock(mutex_);
    if (std::exchange(byte_counts_, {}).empty()) return;
  }
  fs::remove_all(directory_);
}

void SalvagedFiles::remove_files(const std::string& content_key) {
  for (const fs::path& path : list_paths(content_key)) {
    fs::remove(path);
    const MutexLock lock(mutex_);
    byte_counts_.erase(path.filename());
  }
}

uint64_t SalvagedFiles::get_byte_count() const {
  const MutexLock lock(mutex_);
  uint64_t total_byte_count = 0;
  for (const auto& [file_name, byte_count] : byte_counts_) total_byte_count += byte_count;
  return total_byte_count;
}

std::set<std::string> SalvagedFiles::list_content_keys() const {
  const MutexLock lock(mutex_);
  std::set<std::string> content_keys;
  for (const auto& [file_name, byte_count] : byte_counts_)
    content_keys.insert(file_name.substr(0, file_name.find('.')));
  return content_keys;
}

bool SalvagedFiles::has_files() const {
  const MutexLock lock(mutex_);
  return !byte_counts_.empty();
}

std::vector<fs::path> SalvagedFiles::list_paths(const std::string& content_key) const {
  const std::string prefix = content_key + ".";
  std::vector<fs::path> paths;
  const MutexLock lock(mutex_);
  for (auto name = byte_counts_.lower_bound(prefix);
       name != byte_counts_.end() && name->first.starts_with(prefix); ++name) {
    paths.push_back(directory_ / name->first);
  }
  return paths;
}

}  // namespace mpp
