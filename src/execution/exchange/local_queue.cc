#include "execution/exchange/local_queue.h"

namespace mpp {

SendResult LocalQueue::send(Batch& batch) {
  {
    const MutexLock lock(mutex_);
    if (is_closed_) return SendResult::kReceiverClosed;
    if (batches_.size() >= kMaxBatchCount) return SendResult::kBlocked;
    batches_.push_back(std::move(batch));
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
  batch = std::move(batches_.front());
  batches_.pop_front();
  lock.unlock();
  if (was_full) wake_sender_();
  return ReceiveResult::kPayload;
}

void LocalQueue::close() {
  {
    const MutexLock lock(mutex_);
    is_closed_ = true;
    batches_.clear();
  }
  wake_sender_();
}

}  // namespace mpp
