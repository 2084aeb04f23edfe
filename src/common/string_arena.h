#pragma once

#include <cstring>
#include <memory_resource>
#include <string_view>

#include "common/memory_pool.h"

namespace mpp {

// Stable storage for string bytes; used as Vector::string_owner. Not thread-safe.
class StringArena {
 public:
  char* allocate(size_t byte_count) {
    byte_count_ += byte_count;
    return static_cast<char*>(resource_.allocate(byte_count == 0 ? 1 : byte_count, 1));
  }
  std::string_view copy_string(std::string_view text) {
    if (text.empty()) return "";
    return {static_cast<char*>(std::memcpy(allocate(text.size()), text.data(), text.size())),
            text.size()};
  }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  std::pmr::monotonic_buffer_resource resource_{get_pool_resource()};
  size_t byte_count_ = 0;
};

}  // namespace mpp
