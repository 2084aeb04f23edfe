#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>

#include <deque>
#include <functional>
#include <memory>

#include "common/mutex.h"
#include "common/worker_pool.h"
#include "engine/store/row_writer.h"

namespace mpp {

// Runs the requests of each transaction one at a time, in the order of their arrival. Short
// requests have their own threads, so that they never wait behind another transaction's bulk load.
// Thread-safe.
class TransactionQueues {
 public:
  enum class Cost {
    // Not expected to wait; runs on the calling thread if the transaction has nothing queued.
    kTrivial,
    kShort,
    kBulk,
  };
  // Must not throw.
  using Request = absl::AnyInvocable<void(RowWriter&)>;

  TransactionQueues(WriteEnvironment& environment, size_t thread_count);

  // Requests without a transaction id are not ordered.
  void submit(Gxid gxid, Cost cost, Request request);
  // Frees the buffered rows of the idle transactions for which `has_ended` holds.
  void discard_buffers(const std::function<bool(Gxid)>& has_ended);
  // Waits for the running requests. No other starts.
  void stop();

 private:
  // Exists while the transaction has requests or buffered rows.
  struct Queue {
    Queue(Gxid queue_gxid, WriteEnvironment& environment) : gxid(queue_gxid), writer(environment) {}

    const Gxid gxid;
    RowWriter writer;
    std::deque<std::pair<Cost, Request>> requests;
    bool is_running = false;
  };

  // Runs the queue's requests in order, and moves to a worker thread at the first one that is not
  // kTrivial. Precondition: the caller has set is_running, and does not hold mutex_.
  void run_requests(const std::shared_ptr<Queue>& queue);
  // Runs `request`, and the requests of cost kShort that directly follow it.
  void run_short_requests(Request request, Queue& queue);

  WriteEnvironment& environment_;
  // Lock order: this mutex is acquired before the store's.
  Mutex mutex_;
  absl::flat_hash_map<Gxid, std::shared_ptr<Queue>> queues_ ABSL_GUARDED_BY(mutex_);
  WorkerPool short_threads_;
  WorkerPool bulk_threads_;
};

}  // namespace mpp
