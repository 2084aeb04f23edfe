#include "common/parallel_runner.h"

#include <absl/base/no_destructor.h>
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <exception>
#include <utility>

namespace mpp {
namespace {

// Keeps the rate of compaction under constant queries proportional to the node's size.
constexpr size_t kCoresPerGuaranteedHelper = 8;

std::atomic<size_t> query_thread_count = 0;
std::atomic<size_t> process_helper_count = 0;
// Serializes the increments of the helper counts.
Mutex reservation_mutex;

}  // namespace

QueryThreadScope::QueryThreadScope() { ++query_thread_count; }

QueryThreadScope::~QueryThreadScope() { --query_thread_count; }

struct ParallelRunner::Loop {
  const size_t iteration_count;
  // Dangles once run_loop() has returned. A helper that starts later finds no index left.
  const absl::FunctionRef<void(size_t)> run_iteration;
  // Written under `mutex`.
  std::atomic<size_t> next_index = 0;
  std::atomic<size_t> queued_helper_count = 0;
  Mutex mutex;
  std::condition_variable became_idle;
  size_t running_count ABSL_GUARDED_BY(mutex) = 0;
  std::exception_ptr exception ABSL_GUARDED_BY(mutex);
};

ParallelRunner::ParallelRunner(const std::string& thread_name, size_t core_count,
                               size_t max_thread_count)
    : core_count_(core_count),
      max_helper_count_(std::max<size_t>(std::min(core_count, max_thread_count), 1) - 1),
      helper_threads_(thread_name, max_helper_count_) {}

ParallelRunner& ParallelRunner::get_serial_runner() {
  static absl::NoDestructor<ParallelRunner> runner("", 1, 1);
  return *runner;
}

void ParallelRunner::run_loop(size_t iteration_count,
                              absl::FunctionRef<void(size_t)> run_iteration) {
  if (max_helper_count_ == 0 || iteration_count <= 1) {
    for (size_t index = 0; index < iteration_count; ++index) run_iteration(index);
    return;
  }
  const auto loop = std::make_shared<Loop>(iteration_count, run_iteration);
  run_iterations(loop, /*is_helper=*/false);
  Loop& state = *loop;
  MutexLock lock(state.mutex);
  while (state.running_count > 0) state.became_idle.wait(lock);
  if (state.exception) std::rethrow_exception(std::exchange(state.exception, nullptr));
}

void ParallelRunner::run_iterations(const std::shared_ptr<Loop>& loop, bool is_helper) {
  Loop& state = *loop;
  MutexLock lock(state.mutex);
  while (state.next_index < state.iteration_count) {
    const size_t index = state.next_index++;
    ++state.running_count;
    lock.unlock();
    std::exception_ptr exception;
    try {
      start_helpers(loop);
      state.run_iteration(index);
    } catch (...) {
      exception = std::current_exception();
    }
    lock.lock();
    if (exception && !state.exception) {
      state.exception = std::move(exception);
      state.next_index = state.iteration_count;
    }
    if (--state.running_count == 0) state.became_idle.notify_one();
    if (is_helper && process_helper_count > compute_helper_limit()) return;
  }
}

void ParallelRunner::start_helpers(const std::shared_ptr<Loop>& loop) {
  while (loop->next_index + loop->queued_helper_count < loop->iteration_count &&
         try_reserve_helper()) {
    absl::Cleanup release_helper = [this] {
      --helper_count_;
      --process_helper_count;
    };
    ++loop->queued_helper_count;
    helper_threads_.submit([this, loop, release_helper = std::move(release_helper)] {
      --loop->queued_helper_count;
      run_iterations(loop, /*is_helper=*/true);
    });
  }
}

bool ParallelRunner::try_reserve_helper() {
  const MutexLock lock(reservation_mutex);
  if (helper_count_ >= max_helper_count_ || process_helper_count >= compute_helper_limit())
    return false;
  ++helper_count_;
  ++process_helper_count;
  return true;
}

size_t ParallelRunner::compute_helper_limit() const {
  // The caller of the loop takes one core.
  const size_t busy_core_count = std::min(core_count_, query_thread_count + 1);
  return std::max(core_count_ - busy_core_count, core_count_ / kCoresPerGuaranteedHelper);
}

}  // namespace mpp
