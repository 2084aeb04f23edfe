#include "common/memory_pool.h"

#include <absl/base/no_destructor.h>
#include <sys/mman.h>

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

// Huge pages that are divided into smaller blocks. It never returns memory to the kernel.
class BlockArena {
 public:
  explicit BlockArena(size_t byte_count) : region_(map_huge_pages(byte_count), byte_count) {
    free_ranges_.add_range(region_);
  }

  [[nodiscard]] bool contains_block(const void* block) const {
    return reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(region_.data()) <
           region_.size();
  }

  // Returns null if no free range is large enough.
  void* take_block(size_t byte_count) {
    const MutexLock lock(mutex_);
    return free_ranges_.take_bytes(byte_count + kGapBytes);
  }

  void return_block(void* block, size_t byte_count) {
    const MutexLock lock(mutex_);
    free_ranges_.add_range({static_cast<char*>(block), byte_count + kGapBytes});
  }

 private:
  // The gap between consecutive blocks. Without it, equal offsets in those blocks would compete for
  // one set of the L1 cache.
  static constexpr size_t kGapBytes = kCacheLineBytes;

  const std::span<char> region_;
  Mutex mutex_;
  FreeRanges free_ranges_ ABSL_GUARDED_BY(mutex_);
};

// Set at most once, and never destroyed.
constinit std::atomic<BlockArena*> block_arena = nullptr;

void destroy_block(void* block, size_t byte_count) {
  if (byte_count >= kHugePageBytes) {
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
constinit Mutex shared_mutex;
constinit FreeLists shared_lists ABSL_GUARDED_BY(shared_mutex);
constinit std::atomic<size_t> shared_limit_bytes = 0;

struct ThreadCacheCleanup {
  ~ThreadCacheCleanup() { thread_lists.trim_lists(thread_limit_bytes = 0); }
};

void* create_block(size_t byte_count) {
  if (byte_count >= kHugePageBytes) return map_huge_pages(byte_count);
  if (BlockArena* arena = block_arena) {
    if (void* block = arena->take_block(byte_count)) return block;
    // The arena is full, so the cached free blocks are returned to it. Unused blocks of an earlier
    // workload could otherwise occupy it indefinitely.
    const MutexLock lock(shared_mutex);
    shared_lists.destroy_small_blocks();
    if (void* block = arena->take_block(byte_count)) return block;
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
  if (block == nullptr) {
    const MutexLock lock(shared_mutex);
    block = shared_lists.pop_block(size_class);
  }
  return block != nullptr ? block : create_block(size_class.byte_count);
}

void release_block(void* block, size_t byte_count) noexcept {
  if (byte_count >= kMinFileBackedBytes && FileBackedScope::try_release_block(block, byte_count)) {
    return;
  }
  if (!kIsPoolEnabled) return ::operator delete(block, kAlignment);
  if (byte_count > kMaxThreadBlockBytes) {
    const MutexLock lock(shared_mutex);
    return shared_lists.push_block(block, SizeClass(byte_count), shared_limit_bytes);
  }
  // A full cache gives up a share of all its classes. Passing on only this block would let unused
  // classes fill it, and every later allocation would contend for the shared lists.
  if (thread_lists.get_byte_count() + 2 * byte_count > thread_limit_bytes &&
      shared_limit_bytes > 0) {
    const MutexLock lock(shared_mutex);
    // The analysis cannot see that evict_blocks() calls this function under the lock.
    const auto share_block = [](void* evicted, SizeClass size_class)
                                 ABSL_NO_THREAD_SAFETY_ANALYSIS {
                                   shared_lists.push_block(evicted, size_class, shared_limit_bytes);
                                 };
    thread_lists.evict_blocks(thread_limit_bytes / 2, share_block);
  }
  thread_local ThreadCacheCleanup cleanup;
  thread_lists.push_block(block, SizeClass(byte_count), thread_limit_bytes);
}

void create_block_arena(size_t byte_count) {
  if (kIsPoolEnabled && block_arena == nullptr)
    block_arena = new BlockArena(byte_count / kHugePageBytes * kHugePageBytes);
}

void set_block_cache_limit(size_t byte_count) {
  const MutexLock lock(shared_mutex);
  shared_lists.trim_lists(shared_limit_bytes = byte_count);
}

}  // namespace mpp
