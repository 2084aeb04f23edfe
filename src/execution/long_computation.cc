#include "execution/long_computation.h"

#include <utility>

#include "common/error.h"
#include "common/interrupts.h"
#include "execution/time_slice.h"

namespace mpp {
namespace {

constexpr size_t kStepsPerCheck = size_t{1} << 22;

constinit thread_local const std::atomic<bool>* cancellation_flag = nullptr;
constinit thread_local size_t unchecked_step_count = 0;

}  // namespace

CancellationScope::CancellationScope(const std::atomic<bool>& is_cancelled)
    : previous_flag_(std::exchange(cancellation_flag, &is_cancelled)) {}

CancellationScope::~CancellationScope() { cancellation_flag = previous_flag_; }

void count_steps(size_t step_count) {
  unchecked_step_count += step_count;
  if (unchecked_step_count < kStepsPerCheck) return;
  unchecked_step_count = 0;
  yield_time_slice();
  poll_interrupts();
  if (cancellation_flag != nullptr && *cancellation_flag)
    throw Error(sqlstate::kQueryCanceled, "the query was cancelled");
}

}  // namespace mpp
