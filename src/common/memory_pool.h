#pragma once

// Recycles the arrays of batches and hash tables. A reused block is already mapped and often still
// in the CPU cache, which fresh memory from malloc() is not.

#include <cstddef>
#include <vector>

namespace mpp {

inline constexpr size_t kCacheLineBytes = 64;

// Returns uninitialized memory that is aligned to a cache line. Any thread may release it, with the
// same `byte_count`. Throws std::bad_alloc.
void* allocate_block(size_t byte_count);
void release_block(void* block, size_t byte_count) noexcept;

// Divides the pool into stripes with separate locks, for `thread_count` busy threads. Call it
// before the next two functions.
void set_block_pool_thread_count(size_t thread_count);

// Sets how many bytes of large released blocks this process keeps. The default is 0.
void set_block_cache_limit(size_t byte_count);

// From now on, blocks below 2 MB come from `byte_count` bytes of huge pages while these last. A
// page stays resident once it is used. Only the first call has an effect, and calls must not
// overlap. Precondition: `byte_count` is at least 2 MB.
void create_block_arena(size_t byte_count);

template <typename T>
struct PoolAllocator {
  using value_type = T;

  PoolAllocator() = default;
  template <typename Other>
  explicit(false) PoolAllocator(const PoolAllocator<Other>& /*other*/) {}

  T* allocate(size_t count) { return static_cast<T*>(allocate_block(count * sizeof(T))); }
  void deallocate(T* block, size_t count) noexcept { release_block(block, count * sizeof(T)); }
  bool operator==(const PoolAllocator&) const = default;
};

template <typename T>
using PooledVector = std::vector<T, PoolAllocator<T>>;

}  // namespace mpp
