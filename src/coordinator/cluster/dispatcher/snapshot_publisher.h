#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "transaction/snapshot.h"

namespace mpp {

// Computes the snapshots whose row versions the nodes must keep. Each call of
// collect_live_snapshots() is one round, in which the publisher takes a snapshot of its own and
// reads the list of each session (snapshot_registry.h). A session may hold a snapshot that it has
// not listed yet, so each session has a floor that precedes all its unlisted snapshots. The
// published floor is the oldest of those. Every result also lists the retained snapshots
// (retained_snapshot_list.h), which do not hold back the floor.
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
    // The consecutive rounds in which the process held the floor back and was stopped by a signal.
    int stopped_round_count = 0;
    // Every snapshot of the session that is not listed is at or after this one.
    std::shared_ptr<const Floor> floor;
    // The publisher's snapshot of the round that last found a new version of the list. When the
    // next version arrives, `floor` may advance up to this snapshot.
    std::shared_ptr<const Floor> next_floor;
    // The session's list at the last successful read.
    std::vector<DistributedSnapshot> snapshots;
  };

  std::optional<DistributedSnapshot> take_durable_snapshot();
  void update_session(int process_number);

  uint64_t round_ = 0;
  // The publisher's own snapshots, and all listed snapshots, of the latest rounds, oldest first.
  std::deque<std::shared_ptr<const Floor>> floors_;
  std::deque<std::vector<DistributedSnapshot>> registered_snapshots_;
  DistributedSnapshot snapshot_after_own_commit_;
  std::vector<Session> sessions_;
};

}  // namespace mpp
