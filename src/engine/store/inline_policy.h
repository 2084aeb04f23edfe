#pragma once

#include <atomic>
#include <chrono>

namespace mpp {

// Decides whether the network thread serves a single-row request itself. A handoff to a worker
// costs more than such a request does on cached segments, but that thread should not wait for the
// disk. So one slow request sends the following ones to a worker, until one of them is fast.
// Thread-safe.
class InlinePolicy {
 public:
  // Times a request for as long as it exists.
  class Measurement {
   public:
    explicit Measurement(InlinePolicy& policy) : policy_(policy) {}
    Measurement(const Measurement&) = delete;
    ~Measurement() { policy_.was_slow_ = Clock::now() - start_time_ > kMaxDuration; }

   private:
    using Clock = std::chrono::steady_clock;

    InlinePolicy& policy_;
    const Clock::time_point start_time_ = Clock::now();
  };

  // `segment_count` is the number of segments that the request may read.
  [[nodiscard]] bool can_run_inline(size_t segment_count) const {
    return !was_slow_ && segment_count <= kMaxSegmentCount;
  }

 private:
  // Bounds the disk reads of the one request that finds the cache cold.
  static constexpr size_t kMaxSegmentCount = 128;
  static constexpr std::chrono::microseconds kMaxDuration{500};

  std::atomic<bool> was_slow_ = true;
};

}  // namespace mpp
