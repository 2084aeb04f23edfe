#include "storage/table/roaring_allocation.h"

#include <malloc.h>
#include <roaring/memory.h>

#include <cstdlib>

#include "common/allocation_failure.h"

namespace mpp {
namespace {

void* check_allocation(void* memory, size_t byte_count) {
  if (memory == nullptr && byte_count > 0) exit_out_of_memory();
  return memory;
}

}  // namespace

void install_roaring_allocator() {
  roaring_init_memory_hook(
      {.malloc = [](size_t size) { return check_allocation(std::malloc(size), size); },
       .realloc = [](void* memory,
                     size_t size) { return check_allocation(std::realloc(memory, size), size); },
       .calloc =
           [](size_t count, size_t size) {
             return check_allocation(std::calloc(count, size), count * size);
           },
       .free = std::free,
       .aligned_malloc =
           [](size_t alignment, size_t size) {
             return check_allocation(memalign(alignment, size), size);
           },
       .aligned_free = std::free});
}

}  // namespace mpp
