#pragma once

#include <functional>
#include <map>
#include <optional>

#include "common/worker_pool.h"
#include "engine/replication/replication_environment.h"

namespace mpp {

// Keeps the large segments of this node's follower replicas identical to those of their leaders.
// Only a leader runs large merges; each follower polls for the resulting segments and replaces its
// own by them. A failed or missed poll affects no query result, and the next poll fetches what it
// missed. Thread-safe.
class MergeFollower {
 public:
  explicit MergeFollower(ReplicationEnvironment& environment) : environment_(environment) {}

  // Returns false if, as far as this node knows, another node leads the shard.
  [[nodiscard]] bool may_run_large_merges(ShardId shard_id) const;
  // Returns whether the announced map lists this node as a follower of the shard.
  [[nodiscard]] bool is_follower(ShardId shard_id) const;
  // Call periodically. Does not block.
  void start_poll();
  // Makes the next poll compare all of the leaders' segments. Call after a VACUUM, which may have
  // merged adopted segments again.
  void reset_cursors() { are_cursors_outdated_ = true; }
  // Adopts the leaders' current segments of the storage, and then calls `done`. What cannot be
  // adopted now is left to the polls. Does not block.
  void adopt_storage(StorageId storage_id, std::function<void()> done);
  // Precondition: the PeerClient has stopped.
  void stop() { thread_.stop(); }

 private:
  using Clock = std::chrono::steady_clock;

  struct FollowedReplica {
    ShardReplica replica;
    ReplicaLocation leader;
  };

  std::vector<FollowedReplica> list_followed_replicas();
  // Calls `poll` for each of `replicas`, and logs its unexpected errors.
  void run_polls(std::span<const FollowedReplica> replicas,
                 absl::FunctionRef<void(const FollowedReplica&)> poll);
  // Adopts a batch of each storage, or only of `only_storage_id`. Returns the number of listed
  // segments that are still missing.
  size_t poll_leader(const FollowedReplica& followed, SegmentListCursor& cursor,
                     std::optional<StorageId> only_storage_id = std::nullopt);
  // Returns false if the segments must be tried again.
  bool adopt_segments(TableId table_id, NodeIndex leader_node,
                      std::span<const SegmentReference> references);

  ReplicationEnvironment& environment_;
  // Clock::time_point::max() during a poll.
  std::atomic<Clock::time_point> next_poll_time_;
  std::atomic<bool> are_cursors_outdated_ = false;
  // By local replica. Only `thread_` inserts and erases entries.
  std::map<ShardReplica, SegmentListCursor> cursors_;
  WorkerPool thread_{"mpp-adopt", 1};
};

// Serves the request on the leader. Takes the store's lock.
ListLargeSegmentsReply list_large_segments(NodeStore& store, SegmentExporter& exporter,
                                           const ListLargeSegments& request);

}  // namespace mpp
