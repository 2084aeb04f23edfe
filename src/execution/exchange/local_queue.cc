#include "execution/exchange/local_queue.h"

namespace mpp {

SendResult LocalQueue::send(SpillableBatch& batch) {
  {
    const MutexLock lock(mutex_);
    if (is_closed_) return SendResult::kReceiverClosed;
    if (batches_.size() >= kMaxBatchCount) return SendResult::kBlocked;
    batches_.push_back(std::move(batch));
    memory_.resize(memory_.get_byte_count() + batches_.back().get_memory_bytes());
  }
  wake_receiver_();
  return SendResult::kSent;
}

void LocalQueue::finish() {
  {
    const MutexLock lock(mutex_);
    is_finished_ = true;
  }
  wake_receiver_();
}

ReceiveResult LocalQueue::receive(Batch& batch) {
  MutexLock lock(mutex_);
  if (batches_.empty()) return is_finished_ ? ReceiveResult::kFinished : ReceiveResult::kBlocked;
  const bool was_full = batches_.size() >= kMaxBatchCount;
  SpillableBatch first = std::move(batches_.front());
  batches_.pop_front();
  memory_.resize(memory_.get_byte_count() - first.get_memory_bytes());
  is_idle_ = false;
  lock.unlock();
  batch = first.take_rows();
  if (was_full) wake_sender_();
  return ReceiveResult::kPayload;
}

void LocalQueue::close() {
  {
    const MutexLock lock(mutex_);
    is_closed_ = true;
    batches_.clear();
    memory_.release();
  }
  wake_sender_();
}

void LocalQueue::spill_idle_batches(const SpillDirectory& directory) {
  const MutexLock lock(mutex_);
  if (!std::exchange(is_idle_, true)) return;
  for (SpillableBatch& batch : batches_) {
    memory_.resize(memory_.get_byte_count() - batch.get_memory_bytes());
    batch.spill_rows(directory);
  }
}

}  // namespace mpp
