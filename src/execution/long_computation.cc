#include "execution/long_computation.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <thread>
#include <utility>

#include "common/error.h"
#include "common/interrupts.h"
#include "common/mutex.h"

namespace mpp {
namespace {

constexpr size_t kStepsPerCheck = size_t{1} << 22;
constexpr size_t kMaxUninterruptibleStepCount = size_t{1} << 26;
constexpr size_t kMaxCancelledCallsPerThread = 2;
constexpr std::chrono::milliseconds kCallPollInterval{10};

constinit thread_local const std::atomic<bool>* cancellation_flag = nullptr;
constinit thread_local size_t unchecked_step_count = 0;
constinit thread_local bool has_time_slice = true;

Mutex call_mutex;
// The cancellation flag of each thread that is in a long call. Null outside of a query.
std::multiset<const std::atomic<bool>*> running_call_flags ABSL_GUARDED_BY(call_mutex);

void check_cancellation() {
  if (cancellation_flag != nullptr && *cancellation_flag)
    throw Error(sqlstate::kQueryCanceled, "the query was cancelled");
}

// Nothing else bounds the threads of cancelled queries, because admission no longer counts those.
bool try_register_call() {
  const size_t max_count = kMaxCancelledCallsPerThread * get_pool_thread_count();
  const MutexLock lock(call_mutex);
  const size_t cancelled_count = std::ranges::count_if(
      running_call_flags, [](const std::atomic<bool>* flag) { return flag != nullptr && *flag; });
  if (max_count > 0 && cancelled_count >= max_count) return false;
  running_call_flags.insert(cancellation_flag);
  return true;
}

}  // namespace

CancellationScope::CancellationScope(const std::atomic<bool>& is_cancelled)
    : previous_flag_(std::exchange(cancellation_flag, &is_cancelled)) {}

CancellationScope::~CancellationScope() { cancellation_flag = previous_flag_; }

void count_steps(size_t step_count) {
  unchecked_step_count += step_count;
  if (unchecked_step_count < kStepsPerCheck) return;
  unchecked_step_count = 0;
  if (has_time_slice) yield_time_slice();
  poll_interrupts();
  check_cancellation();
}

UninterruptibleScope::UninterruptibleScope(size_t max_step_count) {
  if (max_step_count <= kMaxUninterruptibleStepCount) return;
  blocking_scope_.emplace(BlockingScope::Accounting::kCharged);
  while (!try_register_call()) {
    check_cancellation();
    std::this_thread::sleep_for(kCallPollInterval);
  }
  has_time_slice = false;
}

UninterruptibleScope::~UninterruptibleScope() {
  if (!blocking_scope_) return;
  has_time_slice = true;
  const MutexLock lock(call_mutex);
  running_call_flags.erase(running_call_flags.find(cancellation_flag));
}

}  // namespace mpp
