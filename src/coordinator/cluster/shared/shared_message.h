#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <string>

#include "common/serialization.h"

namespace mpp {

// The latest of a series of values in shared memory, for one writer at a time and any number of
// readers. The writer alternates between two buffers, so a paused writer blocks no reader.
template <typename Value>
class SharedMessage {
 public:
  // Of the serialized value.
  static constexpr size_t kCapacity = size_t{1} << 20;

  void write_value(const Value& value) {
    const std::string bytes = serialize(value);
    if (bytes.size() > kCapacity) {
      throw_error(sqlstate::kProgramLimitExceeded,
                  "a shared message of {} bytes exceeds the limit of {} bytes", bytes.size(),
                  kCapacity);
    }
    Buffer& buffer = buffers_[(version_ + 1) % 2];
    std::ranges::copy(bytes, buffer.bytes.begin());
    buffer.byte_count = bytes.size();
    ++version_;
  }

  // 0 until the first value is written.
  [[nodiscard]] uint64_t get_version() const { return version_; }

  // Returns a default value if none has been written.
  [[nodiscard]] Value read_value() const {
    while (const uint64_t version = version_) {
      const Buffer& buffer = buffers_[version % 2];
      const std::string bytes(buffer.bytes.data(), buffer.byte_count);
      std::atomic_thread_fence(std::memory_order_acquire);
      if (version == version_) return deserialize<Value>(bytes);
    }
    return {};
  }

 private:
  struct Buffer {
    std::atomic<size_t> byte_count;
    std::array<char, kCapacity> bytes;
  };

  std::atomic<uint64_t> version_ = 0;
  std::array<Buffer, 2> buffers_;
};

}  // namespace mpp
