#pragma once

#include <atomic>
#include <deque>

#include "common/mutex.h"
#include "common/vector.h"
#include "execution/containers/spillable_batch.h"
#include "execution/pipeline/blocked_task_memory.h"
#include "network/stream.h"

namespace mpp {

// The stream of an exchange from a process to itself: a bounded queue of batches that are never
// encoded. It blocks, closes and ends like a network stream. Thread-safe.
class LocalQueue {
 public:
  LocalQueue(WakeCallback wake_sender, WakeCallback wake_receiver, MemoryBudget& budget)
      : wake_sender_(std::move(wake_sender)),
        wake_receiver_(std::move(wake_receiver)),
        memory_(budget) {}

  // Moves from `batch` only for kSent.
  [[nodiscard]] SendResult send(SpillableBatch& batch);
  void finish();
  [[nodiscard]] ReceiveResult receive(Batch& batch);
  void close();
  // Spills the batches unless one was received since the previous call.
  void spill_idle_batches(const SpillDirectory& directory);
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  static constexpr size_t kMaxBatchCount = 4;

  const WakeCallback wake_sender_;
  const WakeCallback wake_receiver_;
  Mutex mutex_;
  std::deque<SpillableBatch> batches_ ABSL_GUARDED_BY(mutex_);
  BlockedTaskMemory memory_ ABSL_GUARDED_BY(mutex_);
  bool is_idle_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_finished_ ABSL_GUARDED_BY(mutex_) = false;
  std::atomic<bool> is_closed_ = false;
};

}  // namespace mpp
