#pragma once

#include <absl/functional/any_invocable.h>

#include <condition_variable>
#include <deque>
#include <string>
#include <thread>
#include <vector>

#include "common/mutex.h"

namespace mpp {

// Threads that start tasks in the order of submission. Thread-safe.
class WorkerPool {
 public:
  // A task must not throw.
  using Task = absl::AnyInvocable<void()>;

  // With `has_short_tasks`, the threads call request_short_time_slice().
  WorkerPool(const std::string& name, size_t thread_count, bool has_short_tasks = false);
  ~WorkerPool() { stop(); }

  void submit(Task task);
  // Destroys the queued tasks and any that are submitted later, and waits for the running ones.
  void stop();

 private:
  void run_tasks();

  Mutex mutex_;
  std::condition_variable has_work_;
  std::deque<Task> tasks_ ABSL_GUARDED_BY(mutex_);
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::thread> threads_;
};

}  // namespace mpp
