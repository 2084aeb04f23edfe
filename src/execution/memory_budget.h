#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <utility>

namespace mpp {

// The memory that some joins, aggregates and sorts may hold together. It also counts toward
// `parent`, if that is not null. Thread-safe; a budget without a parent may be in shared memory.
class MemoryBudget {
 public:
  explicit MemoryBudget(size_t limit_bytes, MemoryBudget* parent = nullptr)
      : limit_bytes_(limit_bytes), parent_(parent) {}

  [[nodiscard]] size_t get_limit_bytes() const { return limit_bytes_; }
  [[nodiscard]] size_t get_root_limit_bytes() const {
    return parent_ != nullptr ? parent_->get_root_limit_bytes() : limit_bytes_;
  }
  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_; }
  [[nodiscard]] bool is_exceeded() const {
    return used_bytes_ > limit_bytes_ || (parent_ != nullptr && parent_->is_exceeded());
  }

  // Returns the used bytes to the parent, for a process that exits without running destructors.
  // Not thread-safe.
  void detach_parent() {
    if (parent_ != nullptr) std::exchange(parent_, nullptr)->resize_share(used_bytes_, 0);
  }

 private:
  friend class MemoryReservation;

  bool resize_share(size_t old_byte_count, size_t byte_count) {
    const size_t used_bytes = used_bytes_ += byte_count - old_byte_count;
    const bool fits_parent =
        parent_ == nullptr || parent_->resize_share(old_byte_count, byte_count);
    return fits_parent && (used_bytes <= limit_bytes_ ||
                           byte_count <= get_negligible_bytes(used_bytes - limit_bytes_));
  }

  // Returns the size up to which a holder need not spill although the budget is exceeded by
  // `excess_bytes`. It shrinks as the excess grows, because hundreds of idle cursors may each hold
  // this much.
  [[nodiscard]] size_t get_negligible_bytes(size_t excess_bytes) const {
    const size_t remaining_bytes = limit_bytes_ / 4 - std::min(limit_bytes_ / 4, excess_bytes);
    return std::max(remaining_bytes / 32, limit_bytes_ / 4096);
  }

  const size_t limit_bytes_;
  MemoryBudget* parent_;
  std::atomic<size_t> used_bytes_ = 0;
};

// One holder's share of a budget. Not thread-safe.
class MemoryReservation {
 public:
  explicit MemoryReservation(MemoryBudget& budget) : budget_(budget) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { resize(0); }

  // Records that the holder now uses `byte_count` bytes. Returns false if it must spill. A holder
  // of a negligible share is never asked to, so that every operator can make progress.
  bool resize(size_t byte_count) {
    return budget_.resize_share(std::exchange(byte_count_, byte_count), byte_count);
  }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  MemoryBudget& budget_;
  size_t byte_count_ = 0;
};

}  // namespace mpp
