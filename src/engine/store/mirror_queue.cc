#include "engine/store/mirror_queue.h"

#include <algorithm>
#include <utility>

#include "network/message.h"

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kReportInterval{100};
// A mirror that replays with at most this delay becomes synchronous again.
constexpr std::chrono::seconds kMaxReplayDelay{3};
// A mirror that makes progress may delay a reply for this multiple of the timeout.
constexpr int kSlowMirrorTimeoutFactor = 4;

}  // namespace

void MirrorQueue::run_callbacks(Callbacks callbacks) {
  if (callbacks.empty() && flushes_.empty()) return;
  const bool is_required = is_required_;
  const ReplicationPositions positions =
      is_required ? durable_store_.get_replication_positions() : ReplicationPositions{};
  if (!callbacks.empty())
    flushes_.push_back({positions.flushed, Clock::now(), std::move(callbacks)});
  const SendBatch batch;
  for (; !flushes_.empty(); flushes_.pop_front()) {
    if (is_required && flushes_.front().position > positions.mirror_flushed) {
      return durable_store_.wake_at_mirror_flush(flushes_.front().position);
    }
    for (const auto& callback : flushes_.front().callbacks) callback();
  }
}

std::optional<MirrorReport> MirrorQueue::make_report(Clock::time_point now,
                                                     Clock::duration timeout) {
  if (now < next_report_time_) return std::nullopt;
  next_report_time_ = now + kReportInterval;
  const ReplicationPositions positions = durable_store_.get_replication_positions();
  if (std::exchange(mirror_position_, positions.mirror_flushed) != positions.mirror_flushed) {
    progress_time_ = now;
  }
  if (is_required_) {
    target_position_.reset();
    if (flushes_.empty()) return MirrorReport{true};
    const Clock::time_point wait_start = flushes_.front().time;
    return MirrorReport{now - std::max(wait_start, progress_time_) < timeout &&
                        now - wait_start < kSlowMirrorTimeoutFactor * timeout};
  }
  if (target_position_ && positions.mirror_replayed < *target_position_) return std::nullopt;
  const bool has_caught_up = target_position_ && now - target_time_ < kMaxReplayDelay;
  target_position_ = positions.flushed;
  target_time_ = now;
  return MirrorReport{has_caught_up};
}

}  // namespace mpp
