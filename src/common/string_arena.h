#pragma once

#include <cstring>
#include <memory_resource>
#include <string_view>

#include "common/memory_pool.h"
#include "common/string_copy.h"

namespace mpp {

// Thrown when a StringAllocationLimit is exceeded. It does not derive from Error, so that code
// which handles the errors of an expression does not catch it.
class StringAllocationError final : public std::bad_alloc {};

// While one exists, the arenas on this thread throw StringAllocationError instead of allocating
// more than `limit_bytes` in total. An allocation counts toward all nested limits.
class StringAllocationLimit {
 public:
  explicit StringAllocationLimit(size_t limit_bytes);
  StringAllocationLimit(const StringAllocationLimit&) = delete;
  StringAllocationLimit& operator=(const StringAllocationLimit&) = delete;
  ~StringAllocationLimit();

  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_; }

 private:
  friend class StringArena;

  const size_t limit_bytes_;
  StringAllocationLimit* const parent_;
  size_t used_bytes_ = 0;
};

// Stable storage for string bytes; used as Vector::string_owner. Not thread-safe.
class StringArena {
 public:
  char* allocate(size_t byte_count) {
    byte_count_ += byte_count;
    return static_cast<char*>(resource_.allocate(byte_count == 0 ? 1 : byte_count, 1));
  }
  std::string_view copy_string(std::string_view text) {
    if (text.empty()) return "";
    char* const copy = allocate(text.size());
    return {copy, copy_string_bytes(text, copy)};
  }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  class Resource final : public std::pmr::memory_resource {
    void* do_allocate(size_t byte_count, size_t alignment) override;
    void do_deallocate(void* block, size_t byte_count, size_t alignment) override;
    [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override {
      return this == &other;
    }
  };

  Resource blocks_;
  std::pmr::monotonic_buffer_resource resource_{&blocks_};
  size_t byte_count_ = 0;
};

}  // namespace mpp
