#pragma once

// Lets an operator yield the processor in the middle of a batch. The thread keeps its stack and
// waits, while the ExecutorPool runs other queries on another thread. The caller must hold no
// mutex. On a thread that is not running a job of a pool, nothing here has an effect.

#include <cstddef>

namespace mpp {

// Returns the number of jobs that the caller's pool runs at once, or 0 outside of a pool.
size_t get_pool_thread_count();

// Returns the number of threads that work of the caller's job should be divided among, if it now
// has `task_count` tasks: the job's equal share of the pool, or those tasks and all idle threads if
// that is more. Returns SIZE_MAX outside of a pool.
size_t count_available_threads(size_t task_count = 1);

// If the job's time slice has ended, waits until the job is chosen again.
void yield_time_slice();

// Marks a wait for another process. The destructor waits until the job is chosen again.
class BlockingScope {
 public:
  // Whether the duration of the scope counts as run time of the job.
  enum class Accounting : bool { kUncharged, kCharged };

  // Precondition: the thread has no other BlockingScope.
  explicit BlockingScope(Accounting accounting);
  BlockingScope(const BlockingScope&) = delete;
  BlockingScope& operator=(const BlockingScope&) = delete;
  ~BlockingScope();

 private:
  const Accounting accounting_;
};

}  // namespace mpp
