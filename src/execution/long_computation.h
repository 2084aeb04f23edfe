#pragma once

// Keeps a computation whose time can grow faster than its input from blocking other queries, and
// from outliving its own.

#include <atomic>
#include <cstddef>
#include <optional>

#include "execution/time_slice.h"

namespace mpp {

// Names the cancellation flag of the query that the calling thread runs.
class CancellationScope {
 public:
  explicit CancellationScope(const std::atomic<bool>& is_cancelled);
  CancellationScope(const CancellationScope&) = delete;
  CancellationScope& operator=(const CancellationScope&) = delete;
  ~CancellationScope();

 private:
  const std::atomic<bool>* previous_flag_;
};

// Accounts for `step_count` steps of about a nanosecond. Every few milliseconds, it yields the time
// slice, and throws if the query is cancelled. The caller must hold no mutex.
void count_steps(size_t step_count);

// Surrounds library calls that cannot yield and that take up to `max_step_count` steps. If that is
// many, other queries run on another thread meanwhile. The constructor then waits while too many
// such calls of cancelled queries still run, and throws if its own query is cancelled. The caller
// must hold no mutex.
class UninterruptibleScope {
 public:
  explicit UninterruptibleScope(size_t max_step_count);
  UninterruptibleScope(const UninterruptibleScope&) = delete;
  UninterruptibleScope& operator=(const UninterruptibleScope&) = delete;
  ~UninterruptibleScope();

 private:
  std::optional<BlockingScope> blocking_scope_;
};

}  // namespace mpp
