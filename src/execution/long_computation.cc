#include "execution/long_computation.h"

#include <utility>

#include "common/error.h"
#include "common/interrupts.h"

namespace mpp {
namespace {

constexpr size_t kStepsPerCheck = size_t{1} << 22;
constexpr size_t kMaxUninterruptibleStepCount = size_t{1} << 26;

constinit thread_local const std::atomic<bool>* cancellation_flag = nullptr;
constinit thread_local size_t unchecked_step_count = 0;
constinit thread_local bool has_time_slice = true;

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
  if (cancellation_flag != nullptr && *cancellation_flag)
    throw Error(sqlstate::kQueryCanceled, "the query was cancelled");
}

UninterruptibleScope::UninterruptibleScope(size_t max_step_count) {
  if (max_step_count <= kMaxUninterruptibleStepCount) return;
  blocking_scope_.emplace(BlockingScope::Accounting::kCharged);
  has_time_slice = false;
}

UninterruptibleScope::~UninterruptibleScope() {
  if (blocking_scope_) has_time_slice = true;
}

}  // namespace mpp
