#include "storage/io/damage_report.h"

#include "common/log.h"

namespace mpp {

void DamageReport::add_file(const std::string& file_name) {
  const MutexLock lock(mutex_);
  file_names_.insert(file_name);
}

void DamageReport::remove_file(const std::string& file_name) {
  const MutexLock lock(mutex_);
  file_names_.extract(file_name);
  if (!file_names_.contains(file_name)) messages_by_file_name_.erase(file_name);
}

void DamageReport::mark_damaged(const std::string& file_name, std::string message) {
  const MutexLock lock(mutex_);
  if (!file_names_.contains(file_name)) return;
  const auto [entry, is_new] = messages_by_file_name_.try_emplace(file_name, std::move(message));
  if (is_new) write_log(entry->second);
}

void DamageReport::mark_intact(const std::string& file_name) {
  const MutexLock lock(mutex_);
  messages_by_file_name_.erase(file_name);
}

std::vector<std::string> DamageReport::list_files() const {
  const MutexLock lock(mutex_);
  return {file_names_.begin(), file_names_.end()};
}

std::vector<DamagedFile> DamageReport::list_damaged_files() const {
  const MutexLock lock(mutex_);
  std::vector<DamagedFile> files;
  for (const auto& [file_name, message] : messages_by_file_name_) {
    files.push_back({file_name, message});
  }
  return files;
}

}  // namespace mpp
