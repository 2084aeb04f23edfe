#include <gtest/gtest.h>
#include <roaring/memory.h>

#include "storage/table/node_store.h"
#include "storage/table/roaring_allocation.h"

// The sanitizers end the process at such a request, and call no handler.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

namespace mpp {
namespace {

constexpr size_t kImpossibleByteCount = size_t{1} << 60;

// Exits with 0 if the allocation throws.
[[noreturn]] void allocate_after_locking(bool is_lock_released) {
  install_new_handler();
  Mutex mutex;
  NodeStore::Lock lock(mutex);
  if (is_lock_released) lock.unlock();
  try {
    void* volatile memory = ::operator new(kImpossibleByteCount);
    ::operator delete(memory);
  } catch (const std::bad_alloc&) {
    _exit(0);
  }
  _exit(1);
}

TEST(AllocationFailureDeathTest, ExitsUnderTheLockOfTheStore) {
  EXPECT_EXIT(allocate_after_locking(false), testing::ExitedWithCode(2), "out of memory");
}

TEST(AllocationFailureDeathTest, LargeRequestThrowsWithoutTheLock) {
  EXPECT_EXIT(allocate_after_locking(true), testing::ExitedWithCode(0), "");
}

TEST(AllocationFailureDeathTest, ExitsInRoaring) {
  EXPECT_EXIT((install_roaring_allocator(), roaring_malloc(kImpossibleByteCount)),
              testing::ExitedWithCode(2), "out of memory");
}

}  // namespace
}  // namespace mpp

#endif
