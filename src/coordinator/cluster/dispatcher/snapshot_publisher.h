#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "transaction/snapshot.h"

namespace mpp {

// Computes which snapshots the nodes must keep readable. Each call is one round.
class SnapshotPublisher {
 public:
  SnapshotPublisher();

  // Runs its own transaction. Throws Error or PostgresError. Returns nullopt while the standby
  // coordinator is lost; the previous result then stays valid.
  std::optional<LiveSnapshots> collect_live_snapshots();

 private:
  // A snapshot of the publisher, and the round in which it was taken.
  struct Floor {
    uint64_t round = 0;
    DistributedSnapshot snapshot;
  };

  struct Session {
    uint64_t version = 0;
    // Every snapshot of the session that is not listed is at or after this one.
    std::shared_ptr<const Floor> floor;
    // Of the round that last found a new version. The session's floor may advance up to this one
    // with its next version.
    std::shared_ptr<const Floor> next_floor;
    // Of the last successful read.
    std::vector<DistributedSnapshot> snapshots;
  };

  std::optional<DistributedSnapshot> take_durable_snapshot();
  void update_session(int process_number);

  uint64_t round_ = 0;
  // Of the latest rounds, oldest first.
  std::deque<std::shared_ptr<const Floor>> floors_;
  std::deque<std::vector<DistributedSnapshot>> registered_snapshots_;
  DistributedSnapshot snapshot_after_own_commit_;
  std::vector<Session> sessions_;
};

}  // namespace mpp
