#pragma once

#include <atomic>
#include <chrono>

#include "storage/io/segment_cache.h"

namespace mpp {

// Decides whether the network thread serves a single-row request itself. On cached segments, such a
// request costs less than handing it to a worker, but the network thread should not wait for the
// disk. After one slow request, the following ones therefore go to a worker until one of them is
// fast. If the data exceeds the cache, fast and slow requests alternate, so a disk wait with a full
// cache sends all requests to workers for kSuspensionDuration. Thread-safe.
class InlinePolicy {
  using Clock = std::chrono::steady_clock;

 public:
  // Times a request for as long as it exists.
  class Measurement {
   public:
    explicit Measurement(InlinePolicy& policy) : policy_(policy) {}
    Measurement(const Measurement&) = delete;
    ~Measurement() { policy_.record_request(start_time_, Clock::now()); }

   private:
    InlinePolicy& policy_;
    const Clock::time_point start_time_ = Clock::now();
  };

  void record_request(Clock::time_point start_time, Clock::time_point end_time) {
    if (end_time - start_time > kMinDiskWaitDuration && is_segment_cache_full())
      suspension_end_time_ = end_time + kSuspensionDuration;
    was_slow_ = end_time - start_time > kMaxDuration || end_time < suspension_end_time_.load();
  }

  // `segment_count` is the number of segments that the request may read.
  [[nodiscard]] bool can_run_inline(size_t segment_count) const {
    return !was_slow_ && segment_count <= kMaxSegmentCount;
  }

 private:
  // Bounds the disk reads of the one request that finds the cache cold.
  static constexpr size_t kMaxSegmentCount = 128;
  static constexpr std::chrono::microseconds kMaxDuration{500};
  static constexpr std::chrono::milliseconds kMinDiskWaitDuration{5};
  static constexpr std::chrono::seconds kSuspensionDuration{60};

  std::atomic<bool> was_slow_ = true;
  std::atomic<Clock::time_point> suspension_end_time_;
};

}  // namespace mpp
