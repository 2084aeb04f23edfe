#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "engine/commit_protocol.h"

namespace mpp {

// Tracks the write sets that a node receives for one transaction, and decides when it can vote.
// They may arrive before or after PrepareTransaction. Not thread-safe.
class WriteSetTracker {
 public:
  // Call when PrepareTransaction arrives.
  void expect_write_sets(std::vector<FollowedShard> shards) {
    expected_shards_ = std::move(shards);
  }
  // Returns false if the write set must be ignored, because it has arrived or failed before.
  bool begin_write_set(ShardReplica replica) { return states_.try_emplace(replica).second; }
  void finish_write_set(ShardReplica replica, std::optional<ErrorInfo> error) {
    states_[replica] = {.is_finished = true, .error = std::move(error)};
  }
  // Fails the expected write sets of that leader which have not arrived.
  void fail_missing_write_sets(NodeIndex leader_node, const ErrorInfo& error);

  // Returns the leaders of the expected write sets that have not arrived.
  [[nodiscard]] std::set<NodeIndex> list_awaited_leaders() const;
  // Returns PrepareTransactionReply::failed_replicas once every expected write set is finished.
  [[nodiscard]] std::optional<std::vector<ReplicaFailure>> get_result() const;

 private:
  struct State {
    bool is_finished = false;
    std::optional<ErrorInfo> error;
  };

  std::vector<FollowedShard> expected_shards_;
  std::map<ShardReplica, State> states_;
};

}  // namespace mpp
