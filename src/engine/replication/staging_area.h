#pragma once

#include <chrono>
#include <map>
#include <set>

#include "common/mutex.h"
#include "engine/replication/replica_split.h"

namespace mpp {

// Holds the segments that the rounds of unfinished copies and splits have made. No record names
// them, so a restart discards them. A build is identified by the replica, or the first part, that
// it creates. It takes over the segments of the shard's build with a lower id, whose calls then
// throw. Thread-safe.
class StagingArea {
 public:
  using Entry = SharedSegmentParts;

  // A build that verifies its files takes over no segments of one that did not.
  void begin_round(ShardReplica build, bool verifies_files = false);
  // Returns the entry for `key`. If there is none, calls `make_entry`, which may return null.
  Entry get_or_make_entry(ShardReplica build, const std::string& key,
                          absl::FunctionRef<Entry()> make_entry);
  // Discards the entries that the round has not asked for.
  void end_round(ShardReplica build);
  // Ends the shard's build unless it has a higher id.
  void discard_build(ShardReplica build);
  // Ends the builds that the coordinator has abandoned without an order.
  void discard_idle_builds();

 private:
  using Clock = std::chrono::steady_clock;

  struct Build {
    ReplicaId replica_id = 0;
    bool verifies_files = false;
    Clock::time_point last_use_time;
    std::map<std::string, Entry> entries;
    std::set<std::string> used_keys;
  };

  Build& get_build(ShardReplica build) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::map<ShardId, Build> builds_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace mpp
