#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <string_view>

#include "storage/io/segment_cache.h"

namespace mpp {

// CachedObjects that queries have computed from one owner, such as a segment, by name. A name has
// one version at a time, and always the same type of object. Thread-safe.
class DerivedObjects {
 public:
  // A further name replaces the least recently used of `max_name_count`.
  explicit DerivedObjects(size_t max_name_count) : max_name_count_(max_name_count) {}

  // Returns null unless the object is in memory with this version.
  template <typename T>
  [[nodiscard]] std::shared_ptr<const T> find_object(std::string_view name,
                                                     std::string_view version) const {
    const std::shared_ptr<UntypedCacheSlot> slot = find_slot(name, version);
    UntypedCacheSlot::Pointer object = slot ? slot->find() : nullptr;
    // Counts the access.
    if (object) object = slot->get_or_create([&] { return object; }, CacheAccess::kFirst);
    return std::static_pointer_cast<const T>(object);
  }

  // Replaces any other version. Concurrent callers wait for one call of `create`.
  template <typename T, typename Factory>
  std::shared_ptr<const T> get_or_create(std::string_view name, std::string_view version,
                                         const Factory& create) const {
    return std::static_pointer_cast<const T>(
        require_slot(name, version)->get_or_create(create, CacheAccess::kFirst));
  }

 private:
  struct Entry {
    std::string version;
    std::shared_ptr<UntypedCacheSlot> slot;
    uint64_t last_access_number = 0;
  };

  std::shared_ptr<UntypedCacheSlot> find_slot(std::string_view name,
                                              std::string_view version) const;
  std::shared_ptr<UntypedCacheSlot> require_slot(std::string_view name,
                                                 std::string_view version) const;

  const size_t max_name_count_;
  mutable Mutex mutex_;
  mutable absl::flat_hash_map<std::string, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  mutable uint64_t access_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace mpp
