#include "engine/store/transaction_queues.h"

#include "network/message.h"

namespace mpp {

// A short request may wait for the disk, and a bulk request for a build, so there are spare threads
// for the others.
TransactionQueues::TransactionQueues(WriteEnvironment& environment, size_t thread_count)
    : environment_(environment),
      short_threads_("mpp-request", thread_count + 3, /*has_short_tasks=*/true),
      bulk_threads_("mpp-load", thread_count + 2) {}

void TransactionQueues::submit(Gxid gxid, Cost cost, Request request) {
  MutexLock lock(mutex_);
  const auto entry = queues_.find(gxid);
  const std::shared_ptr<Queue> queue =
      entry != queues_.end() ? entry->second : std::make_shared<Queue>(gxid, environment_);
  if (gxid != kInvalidGxid) queues_.try_emplace(gxid, queue);
  queue->requests.emplace_back(cost, std::move(request));
  if (std::exchange(queue->is_running, true)) return;
  lock.unlock();
  run_requests(queue);
}

void TransactionQueues::run_requests(const std::shared_ptr<Queue>& queue) {
  MutexLock lock(mutex_);
  while (!queue->requests.empty()) {
    auto [cost, request] = std::move(queue->requests.front());
    queue->requests.pop_front();
    lock.unlock();
    if (queue->writer.has_buffered_rows()) cost = Cost::kBulk;
    if (cost != Cost::kTrivial) {
      WorkerPool& pool = cost == Cost::kShort ? short_threads_ : bulk_threads_;
      return pool.submit([this, queue, cost, request = std::move(request)]() mutable {
        if (cost == Cost::kShort) {
          run_short_requests(std::move(request), *queue);
        } else {
          std::exchange(request, nullptr)(queue->writer);
        }
        run_requests(queue);
      });
    }
    request(queue->writer);
    lock.lock();
  }
  queue->is_running = false;
  if (!queue->writer.has_buffered_rows()) queues_.erase(queue->gxid);
}

// A statement sends one request for each shard. Their replies then share a packet.
void TransactionQueues::run_short_requests(Request request, Queue& queue) {
  constexpr int kMaxBatchRequestCount = 16;
  const SendBatch batch;
  for (int request_count = 1;; ++request_count) {
    std::exchange(request, nullptr)(queue.writer);
    const MutexLock lock(mutex_);
    if (request_count == kMaxBatchRequestCount || queue.requests.empty() ||
        queue.requests.front().first != Cost::kShort)
      return;
    request = std::move(queue.requests.front().second);
    queue.requests.pop_front();
  }
}

void TransactionQueues::discard_buffers(const std::function<bool(Gxid)>& has_ended) {
  std::vector<std::shared_ptr<Queue>> discarded;
  const MutexLock lock(mutex_);
  absl::erase_if(queues_, [&](const auto& entry) {
    if (entry.second->is_running || !has_ended(entry.first)) return false;
    discarded.push_back(entry.second);
    return true;
  });
}

void TransactionQueues::stop() {
  short_threads_.stop();
  bulk_threads_.stop();
}

}  // namespace mpp
