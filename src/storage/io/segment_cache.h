#pragma once

// The one cache of a process for everything that is read or derived from segments: headers,
// columns with their verified chunks, decoded dictionaries and key directory partitions.

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <memory>

#include "common/mutex.h"

namespace mpp {

// Sets the number of bytes above which unused objects are evicted, and evicts them.
void set_segment_cache_capacity(size_t byte_count);
// Sets the effective capacity to `byte_count`, but to at least half of the value of
// set_segment_cache_capacity(). The difference between the two is kept when that value changes
// later. A `byte_count` of 0 removes the adjustment.
void adjust_segment_cache_capacity(size_t byte_count);
[[nodiscard]] size_t get_segment_cache_capacity();
// Returns whether the usage is near the capacity, so that data in use may have been evicted.
[[nodiscard]] bool is_segment_cache_full();
// Returns whether the cache is adjusted and full. It then has most of the machine's memory, and
// the page cache could only hold a second copy of a part of it.
bool does_segment_cache_replace_page_cache();
// Returns the bytes of all CachedObjects, including those that are in use and so not evictable.
size_t get_segment_cache_usage();
// Evicts unused objects until the usage fits the capacity.
void trim_segment_cache();

// An object whose memory counts toward the cache's usage until it is destroyed. Thread-safe.
class CachedObject {
 public:
  CachedObject() = default;
  CachedObject(const CachedObject&) = delete;
  CachedObject& operator=(const CachedObject&) = delete;
  virtual ~CachedObject();

  // Returns a smaller object that takes this one's place when it is evicted, or null.
  [[nodiscard]] virtual std::shared_ptr<const CachedObject> make_reduced_copy() const {
    return nullptr;
  }

  // Records that the object has grown. The caller should then call trim_segment_cache().
  void charge_bytes(size_t byte_count) const;
  [[nodiscard]] size_t get_charged_bytes() const { return charged_bytes_; }

 private:
  mutable std::atomic<size_t> charged_bytes_ = 0;
};

enum class CacheAccess : uint8_t {
  kFirst,
  // The same query has accessed the object before. The access is not counted, so that one query
  // cannot make an object appear frequently used.
  kRepeated,
  // The object is read for a sample. Other queries are unlikely to need it, so it need not enter
  // the cache.
  kTransient,
};

// The type-independent part of CacheSlot.
class UntypedCacheSlot {
 public:
  using Pointer = std::shared_ptr<const CachedObject>;

  UntypedCacheSlot() = default;
  UntypedCacheSlot(const UntypedCacheSlot&) = delete;
  UntypedCacheSlot& operator=(const UntypedCacheSlot&) = delete;
  ~UntypedCacheSlot();

  Pointer find();
  Pointer get_or_create(absl::FunctionRef<Pointer()> create, CacheAccess access);

 private:
  friend class SegmentCache;
  static constexpr uint32_t kUnlistedIndex = UINT32_MAX;

  Mutex mutex_;
  // access_count_ is kept when the object is evicted, so that an object that is loaded repeatedly
  // eventually displaces others.
  Pointer object_ ABSL_GUARDED_BY(mutex_);
  uint16_t access_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint16_t access_period_ ABSL_GUARDED_BY(mutex_) = 0;
  // The index in the cache's list of occupied slots, guarded by the cache's mutex.
  uint32_t list_index_ = kUnlistedIndex;
};

// Holds a T, a subclass of CachedObject, that is created on demand. The cache may evict it while no
// pointer to it exists. Thread-safe.
template <typename T>
class CacheSlot {
 public:
  // Returns null if the slot is empty. Does not count as an access.
  [[nodiscard]] std::shared_ptr<const T> find() const {
    return std::static_pointer_cast<const T>(slot_.find());
  }

  // Concurrent callers wait for one call of `create`. If it throws, the next caller tries again.
  template <typename Factory>
  std::shared_ptr<const T> get_or_create(const Factory& create,
                                         CacheAccess access = CacheAccess::kFirst) const {
    return std::static_pointer_cast<const T>(slot_.get_or_create(create, access));
  }

 private:
  mutable UntypedCacheSlot slot_;
};

}  // namespace mpp
