#include "engine/store/capture_queue.h"

#include <utility>

namespace mpp {
namespace {

constexpr auto kRequestInterval = std::chrono::milliseconds(200);

}  // namespace

void CaptureQueue::capture_tables(const TransactionContext& transaction,
                                  std::vector<TableRead> reads, Callback done) {
  run_captures(Capture{transaction, std::move(reads), std::move(done), Clock::now() + timeout_});
}

void CaptureQueue::retry_captures() { run_captures(std::nullopt); }

void CaptureQueue::fail_captures(const ErrorInfo& error) {
  MutexLock lock(mutex_);
  const std::vector<Capture> captures = std::exchange(waiting_, {});
  lock.unlock();
  for (const Capture& capture : captures) capture.done({}, error);
}

bool CaptureQueue::try_capture(Capture& capture, std::set<Gxid>& requested) try {
  const NodeStore::Lock lock = store_.acquire_lock();
  std::set<Gxid> gxids = store_.find_unknown_outcomes(capture.transaction, capture.reads);
  if (gxids.empty()) {
    for (const TableRead& read : capture.reads) {
      capture.tables[{read.storage_id, read.versions}] =
          store_.capture_table(capture.transaction, read);
    }
    return true;
  }
  const Clock::time_point now = Clock::now();
  if (now >= capture.deadline) {
    throw_error(sqlstate::kConnectionFailure,
                "the coordinator did not send the outcome of transaction {} within {} ms",
                *gxids.begin(), timeout_.count());
  }
  if (now >= capture.next_request_time) {
    capture.next_request_time = now + kRequestInterval;
    requested.merge(gxids);
  }
  return false;
} catch (...) {
  capture.tables.clear();
  capture.error = describe_current_exception();
  return true;
}

void CaptureQueue::run_captures(std::optional<Capture> new_capture) {
  MutexLock lock(mutex_);
  std::vector<Capture> captures;
  if (new_capture) {
    captures.push_back(std::move(*new_capture));
  } else {
    captures.swap(waiting_);
  }
  std::set<Gxid> requested;
  std::vector<Capture> completed;
  for (Capture& capture : captures) {
    (try_capture(capture, requested) ? completed : waiting_).push_back(std::move(capture));
  }
  lock.unlock();
  if (!requested.empty()) request_outcomes_({requested.begin(), requested.end()});
  for (Capture& capture : completed)
    capture.done(std::move(capture.tables), std::move(capture.error));
}

}  // namespace mpp
