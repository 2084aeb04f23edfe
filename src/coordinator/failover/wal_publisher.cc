#include "coordinator/failover/wal_publisher.h"

#include "common/fault_point.h"
#include "coordinator/cluster/shared/register_state.h"
#include "coordinator/failover/stream_gate.h"
#include "postgres/error_boundary.h"
#include "postgres/replication_queue.h"

extern "C" {
#include "access/xlog.h"
#include "replication/walsender_private.h"
}

namespace mpp {
namespace {

// A replica is current if it has flushed the WAL that the coordinator had this many samples ago.
constexpr size_t kMaxLagSampleCount = 10;

}  // namespace

// After a restart of the worker, an attaching standby may lack what has been published.
WalPublisher::WalPublisher(RegisterLink& link)
    : link_(link), submitted_position_(WalSndCtl->lsn[SYNC_REP_WAIT_FLUSH]) {}

void WalPublisher::set_standby(bool is_required, uint64_t stream_token) {
  is_standby_required_ = is_required;
  stream_token_ = stream_token;
}

bool WalPublisher::publish_wal(uint64_t epoch_id) {
  RegisterState& state = get_register_state();
  StreamPositions standby{GetXLogInsertRecPtr(), UINT64_MAX, UINT64_MAX};
  if (is_standby_required_) {
    // The WAL sender wakes this process instead; see report_stream_progress().
    standby = find_stream_positions(stream_token_).value_or(StreamPositions());
  } else {
    call_postgres([] { ConditionVariablePrepareToSleep(&WalSndCtl->wal_flush_cv); });
  }
  uint64_t position = std::min<uint64_t>(GetFlushRecPtr(nullptr), standby.flush);
  bool is_complete = true;
  // No recovery ends within a record, but the flushed WAL can, at the end of a page.
  if (position % XLOG_BLCKSZ == 0 && position > submitted_position_) {
    is_complete = std::exchange(page_boundary_, position) == position;
    position = call_postgres([&] { return find_last_waiting_position(position); });
  }
  const bool is_due = position > submitted_position_ && position >= state.epoch_position;
  if (is_due) hit_fault_point("register_before_publication");
  const WalPosition published = [&] {
    const auto client = link_.lock_client();
    if (is_due)
      client->publish_position(
          {epoch_id, submitted_position_ = position, GetWALInsertionTimeLine()});
    return client->get_published_position();
  }();
  const uint64_t end = published.epoch_id == epoch_id ? published.lsn : 0;
  if (end != 0) state.is_epoch_published = true;
  call_postgres(
      [&] { raise_confirmed_positions(standby.write, end, std::min(end, standby.apply)); });
  return is_complete;
}

void WalPublisher::take_sample() {
  const uint64_t position = find_stream_positions(stream_token_).value_or(StreamPositions()).flush;
  is_stalled_ = std::exchange(standby_position_, position) >= position &&
                !flushed_positions_.empty() &&
                std::max(position, submitted_position_) < flushed_positions_.back();
  stalled_sample_count_ = is_stalled_ ? stalled_sample_count_ + 1 : 0;
  get_register_state().is_standby_missing =
      is_standby_required_ && (position == 0 || stalled_sample_count_ > kMaxLagSampleCount);
  flushed_positions_.push_back(GetFlushRecPtr(nullptr));
  if (flushed_positions_.size() > kMaxLagSampleCount) flushed_positions_.pop_front();
}

bool WalPublisher::is_replica_current() const {
  return standby_position_ >= flushed_positions_.front();
}

bool WalPublisher::has_standby_all_commits() const {
  return is_standby_required_ && standby_position_ >= submitted_position_;
}

}  // namespace mpp
