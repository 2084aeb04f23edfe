#pragma once

// Memory that the kernel can write to disk and evict, for arrays that exceed the memory limit and
// are accessed sequentially.

#include <cstddef>

#include "common/spill_directory.h"

namespace mpp {

inline constexpr size_t kMinFileBackedBytes = size_t{256} << 10;

// While one exists, allocate_block() on this thread maps an unlinked file in `directory` for each
// block of kMinFileBackedBytes or more, and throws Error at a limit of `directory`. The blocks may
// outlive the scope. Scopes do not nest.
class FileBackedScope {
 public:
  explicit FileBackedScope(SpillDirectory directory);
  FileBackedScope(const FileBackedScope&) = delete;
  FileBackedScope& operator=(const FileBackedScope&) = delete;
  ~FileBackedScope();

  [[nodiscard]] size_t get_allocated_byte_count() const { return allocated_byte_count_; }

  // For the pool. Returns null if the calling thread has no scope.
  static void* try_allocate_block(size_t byte_count);
  // For the pool. Returns false if `block` is not file-backed.
  static bool try_release_block(void* block, size_t byte_count) noexcept;

 private:
  SpillDirectory directory_;
  size_t allocated_byte_count_ = 0;
};

}  // namespace mpp
