#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <string>

#include "common/worker_pool.h"

namespace mpp {

// Counts the calling thread as running a query, so that no ParallelRunner uses its core.
class QueryThreadScope {
 public:
  QueryThreadScope();
  QueryThreadScope(const QueryThreadScope&) = delete;
  ~QueryThreadScope();
};

// Runs the iterations of a loop on the calling thread and on helper threads. The helpers of all
// runners in a process together use the cores that queries leave idle, and at least an eighth of
// the cores. A caller waits only for iterations that have started, so loops may be nested.
// Thread-safe.
class ParallelRunner {
 public:
  // `core_count` is the node's. One loop and its nested loops use at most `max_thread_count`
  // threads, including the caller.
  ParallelRunner(const std::string& thread_name, size_t core_count, size_t max_thread_count);

  // Returns a runner without helpers.
  static ParallelRunner& get_serial_runner();

  // Calls `run_iteration` for each index below `iteration_count`. After an exception no further
  // iteration starts, and the first exception is rethrown when the running ones have ended.
  void run_loop(size_t iteration_count, absl::FunctionRef<void(size_t index)> run_iteration);

 private:
  struct Loop;

  void run_iterations(const std::shared_ptr<Loop>& loop, bool is_helper);
  void start_helpers(const std::shared_ptr<Loop>& loop);
  bool try_reserve_helper();
  // Returns the current limit of the helpers of all runners.
  [[nodiscard]] size_t compute_helper_limit() const;

  const size_t core_count_;
  const size_t max_helper_count_;
  // The queued and the running helpers.
  std::atomic<size_t> helper_count_ = 0;
  WorkerPool helper_threads_;
};

}  // namespace mpp
