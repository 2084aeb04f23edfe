#include "storage/io/derived_objects.h"

#include <algorithm>
#include <utility>

namespace mpp {

std::shared_ptr<UntypedCacheSlot> DerivedObjects::find_slot(std::string_view name,
                                                            std::string_view version) const {
  const MutexLock lock(mutex_);
  const auto entry = entries_.find(name);
  if (entry == entries_.end() || entry->second.version != version) return nullptr;
  entry->second.last_access_number = ++access_count_;
  return entry->second.slot;
}

std::shared_ptr<UntypedCacheSlot> DerivedObjects::require_slot(std::string_view name,
                                                               std::string_view version) const {
  // Destroyed after the mutex is released.
  std::shared_ptr<UntypedCacheSlot> replaced_slot;
  const MutexLock lock(mutex_);
  if (entries_.size() == max_name_count_ && !entries_.contains(name)) {
    const auto oldest = std::ranges::min_element(
        entries_, {}, [](const auto& entry) { return entry.second.last_access_number; });
    replaced_slot = std::move(oldest->second.slot);
    entries_.erase(oldest);
  }
  if (const auto entry = entries_.find(name);
      entry == entries_.end() || entry->second.version != version) {
    Entry new_entry{std::string(version), std::make_shared<UntypedCacheSlot>()};
    if (entry != entries_.end()) replaced_slot = std::move(entry->second.slot);
    entries_.insert_or_assign(name, std::move(new_entry));
  }
  Entry& entry = entries_.at(name);
  entry.last_access_number = ++access_count_;
  return entry.slot;
}

}  // namespace mpp
