#pragma once

// Phase one of a commit: every listed replica of every written shard must vote. All functions throw
// Error or PostgresError, after which the transaction must abort.

#include <chrono>
#include <map>
#include <optional>
#include <vector>

#include "common/shard_map.h"
#include "coordinator/cluster/session/change_recorder.h"
#include "coordinator/cluster/session/node_client.h"

namespace mpp {

// The leader on which a transaction has written or locked rows of a shard.
struct WrittenShard {
  ReplicaLocation leader;
  uint32_t leader_epoch = 0;
};
using WrittenShards = std::map<ShardId, WrittenShard>;

// Throws kSerializationFailure if the shard has had another leader since it was written. That
// leader knew neither the transaction's row locks nor its rows, and the former one lacks later
// commits.
void check_leader_epoch(ShardId shard_id, const WrittenShard& written, const ShardMap& map);
void check_leader_epochs(const WrittenShards& shards, const ShardMap& map);

// Polls for a shard map that no longer lists a failed replica. The timeout is mpp.failover_delay
// plus three times mpp.peer_timeout.
class FailoverWait {
 public:
  // The first call starts the timeout.
  [[nodiscard]] bool has_timed_out();
  // Returns when the map should be read again.
  static void wait_for_next_poll();

 private:
  std::optional<std::chrono::steady_clock::time_point> deadline_;
};

class VoteCollector {
 public:
  // Takes the commit locks of `shards`, so that no replica is added until the transaction ends.
  // Waits until each follower is reachable or has been removed from the map.
  explicit VoteCollector(const WrittenShards& shards);

  // Returns the nodes that request_votes() sends a request, and that must be told the outcome.
  [[nodiscard]] std::vector<NodeIndex> list_voters() const;
  void request_votes(const TransactionContext& transaction);
  // Returns when all replicas that the newest map lists have voted. A follower that is lost
  // delays the commit until the map omits it. Any other failure of a follower is thrown. Also
  // waits until the map marks the removed replicas of the written shards as stale. Then appends the
  // changed rows to the change log, which must precede the commit record.
  void await_votes();

 private:
  struct Voter {
    PrepareTransaction request;
    // The generation of the node's connection when the request was sent.
    uint32_t generation = 0;
    // Reset when the vote or the error has arrived.
    std::optional<PendingReply> reply;
    std::optional<ErrorInfo> error;
    std::vector<ReplicaFailure> failed_replicas;
    // For a leader that has voted: when its connection was found to have ended.
    std::optional<std::chrono::steady_clock::time_point> disconnect_time;
  };

  [[nodiscard]] bool are_followers_reachable(const ShardMap& map);
  void receive_replies();
  [[nodiscard]] bool has_voted(ShardId shard_id, ReplicaLocation replica);
  // If a written shard has a current removed replica, requests its marking and returns false.
  [[nodiscard]] bool are_removed_replicas_stale(const ShardMap& map);
  // Throws once the leader's connection has been lost for mpp.peer_timeout.
  void check_leader_connection(NodeIndex node_index);
  // Throws an error that names `cause` if the commit must not wait for the removal.
  void request_removal(ShardId shard_id, ReplicaLocation follower, const ErrorInfo& cause);

  const WrittenShards& shards_;
  std::map<NodeIndex, Voter> voters_;
  FailoverWait removal_wait_;
  ChangeRecorder changes_;
};

}  // namespace mpp
