#include "storage/io/buffer_arena.h"

#include <absl/base/no_destructor.h>
#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "common/free_ranges.h"
#include "common/memory_headroom.h"
#include "common/memory_pool.h"
#include "common/mutex.h"
#include "storage/io/segment_cache.h"

namespace mpp {
namespace {

// Address space is reserved in regions of this size, so a terabyte takes 1,024 mappings.
constexpr size_t kRegionBytes = size_t{1} << 30;
// Released memory is kept for reuse up to this size, plus 1/16 of the allocated memory.
constexpr size_t kMinRetainedBytes = size_t{8} << 20;
// The kernel fills the holes in huge pages again, so a cache that must shrink would free nothing.
// Huge pages are therefore off for this long after it has returned pages.
constexpr auto kSmallPageDuration = std::chrono::seconds(30);

size_t round_up(size_t value, size_t unit) { return (value + unit - 1) / unit * unit; }

class BufferArena {
 public:
  char* allocate_bytes(size_t byte_count) {
    const MutexLock lock(mutex_);
    if (small_page_deadline_ && Clock::now() > *small_page_deadline_) {
      small_page_deadline_.reset();
      advise_regions();
    }
    char* start = resident_ranges_.take_bytes(byte_count);
    if (start == nullptr) start = unbacked_ranges_.take_bytes(byte_count);
    if (start == nullptr) {
      reserve_region(round_up(byte_count, kRegionBytes));
      start = unbacked_ranges_.take_bytes(byte_count);
    }
    allocated_bytes_ += byte_count;
    ASAN_UNPOISON_MEMORY_REGION(start, byte_count);
    return start;
  }

  void release_bytes(std::span<char> range) {
    ASAN_POISON_MEMORY_REGION(range.data(), range.size());
    const MutexLock lock(mutex_);
    allocated_bytes_ -= range.size();
    resident_ranges_.add_range(range);
    while (resident_ranges_.get_byte_count() > kMinRetainedBytes + allocated_bytes_ / 16) {
      return_pages(resident_ranges_.take_largest_range());
    }
  }

 private:
  using Clock = std::chrono::steady_clock;

  void advise_regions() const MPP_REQUIRES(mutex_) {
    for (const std::span<char> region : regions_)
      madvise(region.data(), region.size(), small_page_deadline_ ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
  }

  void reserve_region(size_t byte_count) MPP_REQUIRES(mutex_) {
    check_memory_headroom(byte_count);
    void* region = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (region == MAP_FAILED) throw std::bad_alloc();
    unbacked_ranges_.add_range(regions_.emplace_back(static_cast<char*>(region), byte_count));
    advise_regions();
  }

  void return_pages(std::span<char> range) MPP_REQUIRES(mutex_) {
    if (does_segment_cache_replace_page_cache() &&
        !std::exchange(small_page_deadline_, Clock::now() + kSmallPageDuration)) {
      advise_regions();
    }
    const size_t page_bytes = getpagesize();
    const size_t offset = -reinterpret_cast<uintptr_t>(range.data()) % page_bytes;
    if (range.size() >= offset + page_bytes) {
      madvise(&range[offset], (range.size() - offset) / page_bytes * page_bytes, MADV_DONTNEED);
    }
    unbacked_ranges_.add_range(range);
  }

  Mutex mutex_;
  // Free ranges that still have their pages, and those whose pages the kernel has taken back.
  FreeRanges resident_ranges_ ABSL_GUARDED_BY(mutex_);
  FreeRanges unbacked_ranges_ ABSL_GUARDED_BY(mutex_);
  size_t allocated_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<std::span<char>> regions_ ABSL_GUARDED_BY(mutex_);
  std::optional<Clock::time_point> small_page_deadline_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

std::shared_ptr<char> allocate_segment_buffer(size_t byte_count) {
  static absl::NoDestructor<BufferArena> arena;
  byte_count = round_up(byte_count, kCacheLineBytes);
  return {arena->allocate_bytes(byte_count),
          [byte_count](char* start) { arena->release_bytes({start, byte_count}); }};
}

}  // namespace mpp
