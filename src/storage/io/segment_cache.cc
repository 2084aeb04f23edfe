#include "storage/io/segment_cache.h"

#include <absl/base/no_destructor.h>

#include <algorithm>
#include <random>
#include <utility>
#include <vector>

#include "common/mutex.h"

namespace mpp {
namespace {

// Access counts are halved whenever this many times the capacity has been evicted. A period in
// seconds would forget most accesses where a report takes minutes.
constexpr size_t kAgingTurnoverCount = 16;
constexpr uint16_t kMaxAccessCount = 1023;
// One read request costs as much as transferring this many bytes.
constexpr double kRequestCostBytes = 64 << 10;
// A sample ends when it has this many evictable objects that outweigh a request. Most slots may
// hold only the directory of a column.
constexpr size_t kLargeSampleCount = 24;
constexpr size_t kMaxSampleCount = 192;

constinit std::atomic<size_t> capacity_bytes = size_t{256} << 20;
// Negative while the process is larger than its target.
constinit std::atomic<int64_t> adjustment_bytes = 0;
constinit std::atomic<bool> is_adjusted = false;
constinit std::atomic<size_t> used_bytes = 0;
constinit std::atomic<uint16_t> current_period = 0;

}  // namespace

// Evicts the object with the lowest recent reading cost per byte among a random sample. A scan of a
// large table accesses each column once, so it does not displace those that many queries read.
class SegmentCache {
 public:
  static SegmentCache& get_instance() {
    static absl::NoDestructor<SegmentCache> cache;
    return *cache;
  }

  static void age_access_count(UntypedCacheSlot& slot) MPP_REQUIRES(slot.mutex_) {
    const uint16_t period = current_period.load(std::memory_order_relaxed);
    slot.access_count_ >>= std::min<uint16_t>(period - slot.access_period_, 15);
    slot.access_period_ = period;
  }

  void add_slot(UntypedCacheSlot& slot) {
    const MutexLock lock(mutex_);
    slots_.push_back(&slot);
    slot.list_index_ = slots_.size() - 1;
  }

  void remove_slot(UntypedCacheSlot& slot) {
    const MutexLock lock(mutex_);
    if (slot.list_index_ != UntypedCacheSlot::kUnlistedIndex) unlist_slot(slot);
  }

  // Returns null if all sampled objects are in use. The caller destroys the object, because its
  // destructor may remove slots of its own. The analysis cannot follow the moved `victim_lock`.
  UntypedCacheSlot::Pointer evict_object() ABSL_NO_THREAD_SAFETY_ANALYSIS {
    const MutexLock lock(mutex_);
    if (evicted_bytes_ / kAgingTurnoverCount > get_segment_cache_capacity()) {
      ++current_period;
      evicted_bytes_ = 0;
    }
    UntypedCacheSlot* victim = nullptr;
    std::unique_lock<std::mutex> victim_lock;
    double min_priority = 0;
    const size_t sample_count = std::min(kMaxSampleCount, slots_.size());
    size_t large_count = 0;
    for (size_t index = 0; index < sample_count && large_count < kLargeSampleCount; ++index) {
      UntypedCacheSlot& slot =
          *slots_[sample_count == slots_.size() ? index : random_() % slots_.size()];
      if (&slot == victim) continue;
      // A thread that holds a slot's mutex may be waiting for `mutex_`.
      std::unique_lock<std::mutex> slot_lock(slot.mutex_, std::try_to_lock);
      if (!slot_lock || slot.object_.use_count() > 1) continue;
      age_access_count(slot);
      const auto byte_count = static_cast<double>(slot.object_->get_charged_bytes() + 1);
      if (byte_count > kRequestCostBytes && sample_count < slots_.size()) ++large_count;
      const double priority = (slot.access_count_ + 0.25) * (1 + kRequestCostBytes / byte_count);
      if (victim != nullptr && priority >= min_priority) continue;
      victim = &slot;
      victim_lock = std::move(slot_lock);
      min_priority = priority;
    }
    if (victim == nullptr) return nullptr;
    evicted_bytes_ += victim->object_->get_charged_bytes();
    if (UntypedCacheSlot::Pointer reduced = victim->object_->make_reduced_copy()) {
      return std::exchange(victim->object_, std::move(reduced));
    }
    unlist_slot(*victim);
    return std::move(victim->object_);
  }

 private:
  void unlist_slot(UntypedCacheSlot& slot) MPP_REQUIRES(mutex_) {
    slots_[slot.list_index_] = slots_.back();
    slots_.back()->list_index_ = slot.list_index_;
    slots_.pop_back();
    slot.list_index_ = UntypedCacheSlot::kUnlistedIndex;
  }

  Mutex mutex_;
  std::vector<UntypedCacheSlot*> slots_ ABSL_GUARDED_BY(mutex_);
  std::minstd_rand random_ ABSL_GUARDED_BY(mutex_);
  // In the current aging period.
  size_t evicted_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

void set_segment_cache_capacity(size_t byte_count) {
  if (capacity_bytes.load(std::memory_order_relaxed) != byte_count) capacity_bytes = byte_count;
  trim_segment_cache();
}

void adjust_segment_cache_capacity(size_t byte_count) {
  is_adjusted = byte_count > 0;
  adjustment_bytes = is_adjusted ? static_cast<int64_t>(byte_count - capacity_bytes) : 0;
  trim_segment_cache();
}

size_t get_segment_cache_capacity() {
  const auto byte_count = static_cast<int64_t>(capacity_bytes.load());
  return std::max(byte_count + adjustment_bytes, byte_count / 2);
}

bool is_segment_cache_full() { return used_bytes > get_segment_cache_capacity() / 4 * 3; }

bool does_segment_cache_replace_page_cache() { return is_adjusted && is_segment_cache_full(); }

size_t get_segment_cache_usage() { return used_bytes; }

void trim_segment_cache() {
  while (used_bytes > get_segment_cache_capacity() && SegmentCache::get_instance().evict_object()) {
  }
}

CachedObject::~CachedObject() { used_bytes -= charged_bytes_; }

void CachedObject::charge_bytes(size_t byte_count) const {
  charged_bytes_ += byte_count;
  used_bytes += byte_count;
}

UntypedCacheSlot::~UntypedCacheSlot() {
  if (find()) SegmentCache::get_instance().remove_slot(*this);
}

UntypedCacheSlot::Pointer UntypedCacheSlot::find() {
  const MutexLock lock(mutex_);
  return object_;
}

UntypedCacheSlot::Pointer UntypedCacheSlot::get_or_create(absl::FunctionRef<Pointer()> create,
                                                          CacheAccess access) {
  MutexLock lock(mutex_);
  SegmentCache::age_access_count(*this);
  if (access == CacheAccess::kFirst && access_count_ < kMaxAccessCount) ++access_count_;
  if (object_) return object_;
  Pointer object = create();
  SegmentCache::get_instance().add_slot(*this);
  object_ = object;
  lock.unlock();
  trim_segment_cache();
  return object;
}

}  // namespace mpp
