#pragma once

#include <arrow/memory_pool.h>

#include "formats/arrow_module.h"

namespace mpp {

// Refuses allocations beyond a MemoryLimit. Not thread-safe. It must outlive its buffers.
class LimitedMemoryPool final : public arrow::ProxyMemoryPool {
 public:
  explicit LimitedMemoryPool(MemoryLimit limit)
      : ProxyMemoryPool(arrow::system_memory_pool()), limit_(std::move(limit)) {}

  arrow::Status Allocate(int64_t size, int64_t alignment, uint8_t** block) override {
    ARROW_RETURN_NOT_OK(check_growth(size));
    return report_usage(ProxyMemoryPool::Allocate(size, alignment, block));
  }
  arrow::Status Reallocate(int64_t old_size, int64_t size, int64_t alignment,
                           uint8_t** block) override {
    ARROW_RETURN_NOT_OK(check_growth(size - old_size));
    return report_usage(ProxyMemoryPool::Reallocate(old_size, size, alignment, block));
  }
  void Free(uint8_t* block, int64_t size, int64_t alignment) override {
    ProxyMemoryPool::Free(block, size, alignment);
    limit_.report_usage(bytes_allocated());
  }
  [[nodiscard]] size_t get_max_bytes() const { return limit_.max_bytes; }

 private:
  [[nodiscard]] arrow::Status check_growth(int64_t byte_count) const {
    if (byte_count <= static_cast<int64_t>(limit_.max_bytes) - bytes_allocated())
      return arrow::Status::OK();
    return arrow::Status::OutOfMemory(describe_exceeded_limit(limit_.max_bytes));
  }
  [[nodiscard]] arrow::Status report_usage(arrow::Status status) const {
    limit_.report_usage(bytes_allocated());
    return status;
  }

  const MemoryLimit limit_;
};

}  // namespace mpp
