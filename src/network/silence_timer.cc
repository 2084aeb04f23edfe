#include "network/silence_timer.h"

#include <utility>

namespace mpp {
namespace {

// The fault may have begun this many ticks after the last bytes: a ping is sent only then.
constexpr int kTimeoutTickCount = SilenceTimer::kTicksPerTimeout + 2;
// With exponential backoff, a retransmission follows a fault within that fault's duration.
constexpr int kMaxTickCount = 2 * kTimeoutTickCount;

}  // namespace

void SilenceTimer::add_tick(int retransmission_count) {
  has_lost_packets_ |= retransmission_count >= kMinLossCount;
  if (++tick_count_ < kTimeoutTickCount) return;
  count_at_timeout_ = count_at_timeout_.value_or(retransmission_count);
  // A retransmission gets one tick for its acknowledgement. After that acknowledgement, the link
  // works, but the peer's bytes still wait for its own retransmission.
  const bool is_retry_pending = retransmission_count > *count_at_timeout_;
  const bool has_retry_failed = std::exchange(has_retried_, is_retry_pending) && is_retry_pending;
  is_expired_ = !has_lost_packets_ || has_retry_failed || tick_count_ >= kMaxTickCount;
}

}  // namespace mpp
