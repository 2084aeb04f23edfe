#include "common/memory_pool.h"

#include <sched.h>
#include <sys/mman.h>

#include <absl/base/no_destructor.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <new>
#include <utility>

#include "common/allocation_failure.h"
#include "common/file_backed_memory.h"
#include "common/free_ranges.h"
#include "common/memory_headroom.h"
#include "common/mutex.h"

namespace mpp {
namespace {

#ifdef __SANITIZE_ADDRESS__
// Rounding and reuse would hide overruns and dangling pointers.
constexpr bool kIsPoolEnabled = false;
#else
constexpr bool kIsPoolEnabled = true;
#endif

constexpr size_t kMinBlockBytes = 256;
constexpr size_t kMaxThreadBlockBytes = 128 << 10;
constexpr size_t kMaxThreadCacheBytes = 2 << 20;
constexpr size_t kHugePageBytes = 2 << 20;
constexpr size_t kMaxBlockBytes = size_t{1} << 48;
constexpr std::align_val_t kAlignment{kCacheLineBytes};

// There are four classes per power of two.
struct SizeClass {
  explicit constexpr SizeClass(size_t requested_byte_count) {
    const size_t last_offset = std::max(requested_byte_count, kMinBlockBytes) - 1;
    const size_t step_bit_count = std::bit_width(last_offset) - 3;
    index = step_bit_count * 4 + (last_offset >> step_bit_count) % 4;
    byte_count = ((last_offset >> step_bit_count) + 1) << step_bit_count;
  }

  size_t index = 0;
  size_t byte_count = 0;
};

// An aligned allocation of glibc before 2.38 cannot reuse a freed block of the same size, so the
// heap can grow with every request. The byte before the block is its offset in the allocation.
void* create_heap_block(size_t byte_count) {
  check_memory_headroom(byte_count);
  auto* allocation = static_cast<uint8_t*>(std::malloc(byte_count + kCacheLineBytes));
  if (allocation == nullptr) report_allocation_failure();
  const size_t offset = kCacheLineBytes - reinterpret_cast<uintptr_t>(allocation) % kCacheLineBytes;
  allocation[offset - 1] = offset;
  return allocation + offset;
}

char* map_huge_pages(size_t byte_count) {
  check_memory_headroom(byte_count);
  void* mapping = mmap(nullptr, byte_count + kHugePageBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) report_allocation_failure();
  const size_t offset = -reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
  char* block = static_cast<char*>(mapping) + offset;
  if (offset != 0) munmap(mapping, offset);
  munmap(block + byte_count, kHugePageBytes - offset);
  madvise(block, byte_count, MADV_HUGEPAGE);
  return block;
}

// Each group of cores has its own free lists and its own part of the arena, so that few threads
// contend for each mutex.
constexpr size_t kMaxStripeCount = 64;
constexpr size_t kCoresPerStripe = 2;
constinit std::atomic<size_t> stripe_count = 1;

size_t get_own_stripe_index() {
  return stripe_count == 1 ? 0
                           : static_cast<size_t>(sched_getcpu()) / kCoresPerStripe % stripe_count;
}

// Huge pages that are divided into smaller blocks. It never returns memory to the kernel.
class BlockArena {
 public:
  BlockArena(size_t byte_count, size_t part_count)
      : part_byte_count_(std::max(byte_count / part_count / kHugePageBytes, size_t{1}) *
                         kHugePageBytes),
        region_(map_huge_pages(part_byte_count_ * part_count)),
        parts_(part_count) {
    char* start = region_;
    for (Part& part : parts_) {
      const MutexLock lock(part.mutex);
      part.free_ranges.add_range(
          {std::exchange(start, start + part_byte_count_), part_byte_count_});
    }
  }

  [[nodiscard]] bool contains_block(const void* block) const {
    return get_part_index(block) < parts_.size();
  }

  // Returns null if the stripe's part has no free range that is large enough.
  void* take_block(size_t stripe_index, size_t byte_count) {
    Part& part = parts_[stripe_index % parts_.size()];
    const MutexLock lock(part.mutex);
    return part.free_ranges.take_bytes(byte_count + kGapBytes);
  }

  void return_block(void* block, size_t byte_count) {
    Part& part = parts_[get_part_index(block)];
    const MutexLock lock(part.mutex);
    part.free_ranges.add_range({static_cast<char*>(block), byte_count + kGapBytes});
  }

 private:
  // The gap between consecutive blocks. Without it, equal offsets in those blocks would compete for
  // one set of the L1 cache.
  static constexpr size_t kGapBytes = kCacheLineBytes;

  struct alignas(kCacheLineBytes) Part {
    Mutex mutex;
    FreeRanges free_ranges ABSL_GUARDED_BY(mutex);
  };

  [[nodiscard]] size_t get_part_index(const void* block) const {
    return (reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(region_)) /
           part_byte_count_;
  }

  const size_t part_byte_count_;
  char* const region_;
  std::vector<Part> parts_;
};

// Mapped huge pages that are not resident. mmap() and munmap() wait for the page faults of other
// threads, each of which clears 2 MB, and then block all threads. madvise() does neither, so a
// process with several stripes keeps the addresses of its released blocks.
class AddressCache {
 public:
  static AddressCache& get_instance() {
    static absl::NoDestructor<AddressCache> instance;
    return *instance;
  }

  static bool accepts_size(size_t byte_count) {
    return stripe_count > 1 && byte_count % kHugePageBytes == 0 && !has_memory_headroom_checks();
  }

  char* take_block(size_t byte_count) {
    MutexLock lock(mutex_);
    if (char* block = free_ranges_.take_bytes(byte_count)) return block;
    lock.unlock();
    if (byte_count >= kMinMappingBytes) return map_huge_pages(byte_count);
    char* block = map_huge_pages(kMinMappingBytes);
    lock.lock();
    free_ranges_.add_range({block + byte_count, kMinMappingBytes - byte_count});
    return block;
  }

  void return_block(void* block, size_t byte_count) {
    madvise(block, byte_count, MADV_DONTNEED);
    const MutexLock lock(mutex_);
    free_ranges_.add_range({static_cast<char*>(block), byte_count});
  }

 private:
  static constexpr size_t kMinMappingBytes = 128 << 20;

  Mutex mutex_;
  FreeRanges free_ranges_ ABSL_GUARDED_BY(mutex_);
};

// Set at most once, and never destroyed.
constinit std::atomic<BlockArena*> block_arena = nullptr;

void destroy_block(void* block, size_t byte_count) {
  if (AddressCache::accepts_size(byte_count)) {
    AddressCache::get_instance().return_block(block, byte_count);
  } else if (byte_count >= kHugePageBytes) {
    munmap(block, byte_count);
  } else if (BlockArena* arena = block_arena; arena != nullptr && arena->contains_block(block)) {
    arena->return_block(block, byte_count);
  } else {
    auto* bytes = static_cast<uint8_t*>(block);
    std::free(bytes - bytes[-1]);
  }
}

// Last-in, first-out lists of the released blocks of each size class.
class FreeLists {
 public:
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

  // Returns null if the list is empty.
  void* pop_block(SizeClass size_class) {
    Link* link = heads_[size_class.index];
    if (link == nullptr) return nullptr;
    heads_[size_class.index] = link->next;
    __builtin_prefetch(link->next, 1);
    byte_count_ -= size_class.byte_count;
    return link;
  }

  // Keeps at most `limit_bytes`, by destroying `block` or older blocks.
  void push_block(void* block, SizeClass size_class, size_t limit_bytes) {
    if (size_class.byte_count > limit_bytes / 2) return destroy_block(block, size_class.byte_count);
    trim_lists(limit_bytes - size_class.byte_count);
    heads_[size_class.index] = new (block) Link{heads_[size_class.index], size_class.byte_count};
    byte_count_ += size_class.byte_count;
  }

  void trim_lists(size_t limit_bytes) {
    evict_blocks(limit_bytes, [](void* block, SizeClass size_class) {
      destroy_block(block, size_class.byte_count);
    });
  }

  // Destroys the blocks that are smaller than a huge page.
  void destroy_small_blocks() {
    for (size_t index = 0; index < SizeClass(kHugePageBytes).index; ++index) {
      while (const Link* link = heads_[index]) {
        const SizeClass size_class(link->byte_count);
        destroy_block(pop_block(size_class), size_class.byte_count);
      }
    }
  }

  // Visits the classes in turn, so that no class that has fallen out of use keeps its blocks.
  template <typename Consumer>
  void evict_blocks(size_t limit_bytes, Consumer consume) {
    while (byte_count_ > limit_bytes) {
      victim_index_ = (victim_index_ + 1) % heads_.size();
      if (const Link* link = heads_[victim_index_]) {
        const SizeClass size_class(link->byte_count);
        consume(pop_block(size_class), size_class);
      }
    }
  }

 private:
  struct Link {
    Link* next;
    size_t byte_count;
  };

  std::array<Link*, SizeClass(kMaxBlockBytes).index + 1> heads_{};
  size_t byte_count_ = 0;
  size_t victim_index_ = 0;
};

// These have no destructors, so blocks can be released while the thread or the process exits.
constinit thread_local FreeLists thread_lists;
constinit thread_local size_t thread_limit_bytes = kMaxThreadCacheBytes;
struct alignas(kCacheLineBytes) SharedLists {
  Mutex mutex;
  FreeLists lists ABSL_GUARDED_BY(mutex);

  void* pop_block(SizeClass size_class) {
    const MutexLock lock(mutex);
    return lists.pop_block(size_class);
  }
};
constinit std::array<SharedLists, kMaxStripeCount> stripes;
constinit std::atomic<size_t> stripe_limit_bytes = 0;

struct ThreadCacheCleanup {
  ~ThreadCacheCleanup() { thread_lists.trim_lists(thread_limit_bytes = 0); }
};

// Reuses a block of another stripe if possible, because the kernel would clear new pages.
void* obtain_large_block(size_t stripe_index, SizeClass size_class) {
  for (size_t offset = 1; offset < stripe_count; ++offset) {
    if (void* block = stripes[(stripe_index + offset) % stripe_count].pop_block(size_class))
      return block;
  }
  return AddressCache::accepts_size(size_class.byte_count)
             ? AddressCache::get_instance().take_block(size_class.byte_count)
             : map_huge_pages(size_class.byte_count);
}

// Any stripe serves a request for a large block, so those of one query are spread over all.
size_t choose_releasing_stripe(size_t byte_count) {
  thread_local size_t large_block_count = 0;
  return SizeClass(byte_count).byte_count >= kHugePageBytes ? ++large_block_count % stripe_count
                                                            : get_own_stripe_index();
}

void* create_small_block(size_t stripe_index, size_t byte_count) {
  if (BlockArena* arena = block_arena) {
    if (void* block = arena->take_block(stripe_index, byte_count)) return block;
    // The arena is full, so the cached free blocks are returned to it. Unused blocks of an earlier
    // workload could otherwise occupy it indefinitely.
    SharedLists& stripe = stripes[stripe_index];
    const MutexLock lock(stripe.mutex);
    stripe.lists.destroy_small_blocks();
    if (void* block = arena->take_block(stripe_index, byte_count)) return block;
  }
  return create_heap_block(byte_count);
}

}  // namespace

void* allocate_block(size_t byte_count) {
  if (byte_count >= kMinFileBackedBytes) {
    if (void* block = FileBackedScope::try_allocate_block(byte_count)) return block;
  }
  if (!kIsPoolEnabled) return ::operator new(byte_count, kAlignment);
  if (byte_count > kMaxBlockBytes) throw std::bad_alloc();
  const SizeClass size_class(byte_count);
  void* block = byte_count <= kMaxThreadBlockBytes ? thread_lists.pop_block(size_class) : nullptr;
  if (block != nullptr) return block;
  const size_t stripe_index = get_own_stripe_index();
  block = stripes[stripe_index].pop_block(size_class);
  if (block != nullptr) return block;
  return size_class.byte_count >= kHugePageBytes
             ? obtain_large_block(stripe_index, size_class)
             : create_small_block(stripe_index, size_class.byte_count);
}

void release_block(void* block, size_t byte_count) noexcept {
  if (byte_count >= kMinFileBackedBytes && FileBackedScope::try_release_block(block, byte_count)) {
    return;
  }
  if (!kIsPoolEnabled) return ::operator delete(block, kAlignment);
  if (byte_count > kMaxThreadBlockBytes) {
    SharedLists& stripe = stripes[choose_releasing_stripe(byte_count)];
    const MutexLock lock(stripe.mutex);
    return stripe.lists.push_block(block, SizeClass(byte_count), stripe_limit_bytes);
  }
  // A full cache gives up a share of all its classes. Passing on only this block would let unused
  // classes fill it, and every later allocation would contend for the shared lists.
  if (thread_lists.get_byte_count() + 2 * byte_count > thread_limit_bytes &&
      stripe_limit_bytes > 0) {
    SharedLists& stripe = stripes[get_own_stripe_index()];
    const MutexLock lock(stripe.mutex);
    // The analysis cannot see that evict_blocks() calls this function under the lock.
    const auto share_block = [&](void* evicted, SizeClass size_class)
                                 ABSL_NO_THREAD_SAFETY_ANALYSIS {
                                   stripe.lists.push_block(evicted, size_class, stripe_limit_bytes);
                                 };
    thread_lists.evict_blocks(thread_limit_bytes / 2, share_block);
  }
  thread_local ThreadCacheCleanup cleanup;
  thread_lists.push_block(block, SizeClass(byte_count), thread_limit_bytes);
}

void set_block_pool_thread_count(size_t thread_count) {
  set_block_cache_limit(0);
  stripe_count = std::clamp<size_t>(thread_count / kCoresPerStripe, 1, kMaxStripeCount);
}

void create_block_arena(size_t byte_count) {
  if (kIsPoolEnabled && block_arena == nullptr)
    block_arena = new BlockArena(byte_count, stripe_count);
}

void set_block_cache_limit(size_t byte_count) {
  stripe_limit_bytes = byte_count / stripe_count;
  for (SharedLists& stripe : std::span(stripes).first(stripe_count)) {
    const MutexLock lock(stripe.mutex);
    stripe.lists.trim_lists(stripe_limit_bytes);
  }
}

}  // namespace mpp
