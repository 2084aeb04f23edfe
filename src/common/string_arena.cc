#include "common/string_arena.h"

#include <utility>

#include "common/memory_pool.h"

namespace mpp {
namespace {

constinit thread_local StringAllocationLimit* current_limit = nullptr;

}  // namespace

StringAllocationLimit::StringAllocationLimit(size_t limit_bytes)
    : limit_bytes_(limit_bytes), parent_(std::exchange(current_limit, this)) {}

StringAllocationLimit::~StringAllocationLimit() { current_limit = parent_; }

void* StringArena::Resource::do_allocate(size_t byte_count, size_t /*alignment*/) {
  for (StringAllocationLimit* limit = current_limit; limit != nullptr; limit = limit->parent_) {
    if (byte_count > limit->limit_bytes_ - limit->used_bytes_) throw StringAllocationError();
    limit->used_bytes_ += byte_count;
  }
  return allocate_block(byte_count);
}

void StringArena::Resource::do_deallocate(void* block, size_t byte_count, size_t /*alignment*/) {
  release_block(block, byte_count);
}

}  // namespace mpp
