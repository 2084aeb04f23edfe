#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "engine/replication_protocol.h"
#include "storage/durable_store.h"

namespace mpp {

// Holds the callbacks of flushes until the mirror has flushed too, without blocking. Only
// set_required() may be called from another thread than the main thread.
class MirrorQueue {
 public:
  using Callbacks = std::vector<std::function<void()>>;
  using Clock = std::chrono::steady_clock;

  explicit MirrorQueue(DurableStore& durable_store) : durable_store_(durable_store) {}

  // With false, the next run_callbacks() runs all that are held.
  void set_required(bool is_required) { is_required_ = is_required; }
  // Adds the callbacks of the latest flush, and runs those that need not wait any longer, in order.
  void run_callbacks(Callbacks callbacks);
  // Returns a report if one is due. A required mirror is lost after `timeout` without progress.
  std::optional<MirrorReport> make_report(Clock::time_point now, Clock::duration timeout);

 private:
  struct Flush {
    uint64_t position = 0;
    Clock::time_point time;
    Callbacks callbacks;
  };

  DurableStore& durable_store_;
  std::atomic<bool> is_required_ = false;
  std::deque<Flush> flushes_;
  Clock::time_point next_report_time_;
  // The mirror's flushed position, and when a report first saw it.
  uint64_t mirror_position_ = 0;
  Clock::time_point progress_time_;
  // A position that the mirror has yet to replay, and when the node had flushed it.
  std::optional<uint64_t> target_position_;
  Clock::time_point target_time_;
};

}  // namespace mpp
