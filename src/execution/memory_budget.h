#pragma once

#include <atomic>
#include <cstddef>

namespace mpp {

// The memory that the joins, aggregates and sorts of a process may hold together. Thread-safe.
class MemoryBudget {
 public:
  explicit MemoryBudget(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  [[nodiscard]] size_t get_limit_bytes() const { return limit_bytes_; }
  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_; }

 private:
  friend class MemoryReservation;
  const size_t limit_bytes_;
  std::atomic<size_t> used_bytes_ = 0;
};

// One holder's share of a budget. Not thread-safe.
class MemoryReservation {
 public:
  explicit MemoryReservation(MemoryBudget& budget) : budget_(budget) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { budget_.used_bytes_ -= byte_count_; }

  // Records that the holder now uses `byte_count` bytes. Returns false if it must spill. A holder
  // of a negligible share is never asked to, so that every operator can make progress.
  bool resize(size_t byte_count) {
    const size_t used_bytes = budget_.used_bytes_ += byte_count - byte_count_;
    byte_count_ = byte_count;
    return used_bytes <= budget_.limit_bytes_ || byte_count <= budget_.limit_bytes_ / 128;
  }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  MemoryBudget& budget_;
  size_t byte_count_ = 0;
};

}  // namespace mpp
