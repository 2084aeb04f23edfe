#include "storage/io/damage_report.h"

#include <ranges>

#include "common/log.h"

namespace mpp {

void DamageReport::add_file(const std::string& file_name, uint64_t byte_count) {
  const MutexLock lock(mutex_);
  byte_counts_.emplace(file_name, byte_count);
}

bool DamageReport::remove_file(const std::string& file_name) {
  const MutexLock lock(mutex_);
  byte_counts_.extract(file_name);
  if (byte_counts_.contains(file_name)) return false;
  messages_by_file_name_.erase(file_name);
  return true;
}

void DamageReport::mark_damaged(const std::string& file_name, std::string message) {
  const MutexLock lock(mutex_);
  if (!byte_counts_.contains(file_name)) return;
  const auto [entry, is_new] = messages_by_file_name_.try_emplace(file_name, std::move(message));
  if (is_new) write_log(entry->second);
}

void DamageReport::mark_intact(const std::string& file_name) {
  const MutexLock lock(mutex_);
  messages_by_file_name_.erase(file_name);
}

uint64_t DamageReport::get_byte_count(const std::string& file_name) const {
  const MutexLock lock(mutex_);
  const auto entry = byte_counts_.find(file_name);
  return entry == byte_counts_.end() ? 0 : entry->second;
}

std::vector<std::string> DamageReport::list_files() const {
  const MutexLock lock(mutex_);
  const auto file_names = std::views::keys(byte_counts_);
  return {file_names.begin(), file_names.end()};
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
