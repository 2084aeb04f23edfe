#pragma once

#include <deque>

#include "coordinator/failover/register_link.h"

namespace mpp {

// Publishes the flushed WAL, and ends the waits for it in PostgreSQL's queue for synchronous
// replication. Nothing else ends those. For the succession worker; methods throw PostgresError.
class WalPublisher {
 public:
  explicit WalPublisher(RegisterLink& link);

  // If `is_required`, only WAL that the stream with `stream_token` has flushed is published.
  void set_standby(bool is_required, uint64_t stream_token);
  // Returns false if a commit may be about to wait without waking the worker.
  bool publish_wal(uint64_t epoch_id);

  // Called once per tick, for the following three. See CoordinatorFailoverObservation.
  void take_sample();
  [[nodiscard]] bool is_replication_stalled() const { return is_stalled_; }
  [[nodiscard]] bool is_replica_current() const;
  [[nodiscard]] bool has_standby_all_commits() const;

 private:
  RegisterLink& link_;
  bool is_standby_required_ = true;
  uint64_t stream_token_ = 0;
  uint64_t submitted_position_;
  // The last end of the flushed WAL that may have been within a record.
  uint64_t page_boundary_ = 0;
  // The end of the locally flushed WAL in the last samples, oldest first.
  std::deque<uint64_t> flushed_positions_;
  uint64_t standby_position_ = 0;
  bool is_stalled_ = false;
  size_t stalled_sample_count_ = 0;
};

}  // namespace mpp
