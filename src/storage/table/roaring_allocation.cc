#include "storage/table/roaring_allocation.h"

#include <malloc.h>
#include <roaring/memory.h>

#include <cstdlib>

#include "common/allocation_failure.h"
#include "common/memory_headroom.h"

namespace mpp {
namespace {

template <typename Allocate>
void* allocate_or_exit(size_t byte_count, Allocate allocate) {
  while (true) {
    if (void* memory = allocate(); memory != nullptr || byte_count == 0) return memory;
    if (!should_retry_allocation()) exit_out_of_memory();
  }
}

void* allocate_bytes(size_t size) {
  return allocate_or_exit(size, [=] { return std::malloc(size); });
}

void* reallocate_bytes(void* memory, size_t size) {
  return allocate_or_exit(size, [=] { return std::realloc(memory, size); });
}

void* allocate_zeros(size_t count, size_t size) {
  return allocate_or_exit(count * size, [=] { return std::calloc(count, size); });
}

void* allocate_aligned_bytes(size_t alignment, size_t size) {
  return allocate_or_exit(size, [=] { return memalign(alignment, size); });
}

}  // namespace

void install_roaring_allocator() {
  roaring_init_memory_hook({.malloc = allocate_bytes,
                            .realloc = reallocate_bytes,
                            .calloc = allocate_zeros,
                            .free = std::free,
                            .aligned_malloc = allocate_aligned_bytes,
                            .aligned_free = std::free});
}

}  // namespace mpp
