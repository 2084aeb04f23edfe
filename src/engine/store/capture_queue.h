#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "common/mutex.h"
#include "engine/query_manager.h"
#include "storage/table/node_store.h"

namespace mpp {

// Captures tables for statements. A capture whose snapshot shows a prepared transaction as finished
// waits for the coordinator to send the outcome. Thread-safe.
class CaptureQueue {
 public:
  using Callback = std::function<void(TableSnapshots, std::optional<ErrorInfo>)>;

  CaptureQueue(NodeStore& store, std::chrono::milliseconds timeout,
               std::function<void(std::vector<Gxid>)> request_outcomes)
      : store_(store), timeout_(timeout), request_outcomes_(std::move(request_outcomes)) {}

  // See CaptureTables.
  void capture_tables(const TransactionContext& transaction, std::vector<TableRead> reads,
                      Callback done);
  // Call after transactions were settled, and periodically. Completes the captures that can be,
  // fails those that have timed out, and repeats old requests for outcomes.
  void retry_captures();
  void fail_captures(const ErrorInfo& error);

 private:
  using Clock = std::chrono::steady_clock;

  struct Capture {
    TransactionContext transaction;
    std::vector<TableRead> reads;
    Callback done;
    Clock::time_point deadline;
    Clock::time_point next_request_time;
    TableSnapshots tables;
    std::optional<ErrorInfo> error;
  };

  // Returns true when `capture` has its tables or an error. Otherwise it may add to `requested`.
  bool try_capture(Capture& capture, std::set<Gxid>& requested);
  // Tries `new_capture`, or without one all waiting captures, and keeps those that must wait. Calls
  // the callbacks without a lock.
  void run_captures(std::optional<Capture> new_capture);

  NodeStore& store_;
  const std::chrono::milliseconds timeout_;
  const std::function<void(std::vector<Gxid>)> request_outcomes_;
  // Lock order: this mutex is acquired before the store's.
  Mutex mutex_;
  std::vector<Capture> waiting_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace mpp
