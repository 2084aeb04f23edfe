#pragma once

// The shared memory through which the dispatcher publishes the shard map, and through which
// mppctl's sessions observe and instruct the shard controller.

#include <absl/functional/function_ref.h>

#include <chrono>

#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/shared_message.h"
#include "engine/control/control_summary.h"

namespace mpp {

struct PublishedMap {
  ShardMap map;
  std::vector<ClusterNode> nodes;
  // See list_quorum_nodes().
  std::vector<NodeIndex> quorum_nodes;
  bool may_have_had_more_nodes = false;
  uint32_t cluster_version = 0;
  Witnesses witnesses;
};

struct ControlState {
  // These are written by the dispatcher.
  SharedMessage<PublishedMap> published_map;
  SharedMessage<ControlSummary> summary;
  // The value of `request_count` that `summary` reflects.
  std::atomic<uint64_t> handled_request_count = 0;

  // Set by the succession worker before it ends the recovery, and reset by the dispatcher.
  std::atomic<bool> is_newly_promoted = false;
  // Set by that worker: the highest cluster version that the standby supports. It is 0 while the
  // standby does not answer, and UINT32_MAX if the operator has detached it.
  std::atomic<uint32_t> standby_max_version = 0;

  // The rest is written by sessions, which then increase this counter.
  std::atomic<uint64_t> request_count = 0;
  SharedMessage<std::vector<ClusterNode>> requested_nodes;
  std::atomic<bool> is_retry_requested = false;
  // Set after `accepted_loss` was written, and reset by the dispatcher.
  std::atomic<bool> is_data_loss_accepted = false;
  SharedMessage<LostShard> accepted_loss;
  // For that acceptance; see ClusterLayout.
  SharedMessage<std::vector<StorageId>> ambiguous_storage_ids;
  // The operator lets fewer than half of the listed nodes continue. Reset by the dispatcher.
  std::atomic<bool> is_minority_accepted = false;
  std::atomic<bool> are_storages_upgraded = false;
  // By node index, the number of sessions that have a NodeUse of it. Needs no request.
  std::array<std::atomic<uint32_t>, kMaxNodeCount> node_user_counts{};
  // By node index: until when the node's planned stop is announced.
  std::array<std::atomic<std::chrono::steady_clock::time_point>, kMaxNodeCount> stop_deadlines;
};

// Throws Error if this server is not a coordinator.
ControlState& get_control_state();
// For sessions. Makes the controller run without delay. Returns the new `request_count`.
uint64_t request_controller_step();
// For sessions. Returns when the summary reflects the session's changes to the ControlState, and
// `is_done` returns true. Throws Error after mpp.peer_timeout, or PostgresError.
void notify_shard_controller(absl::FunctionRef<bool()> is_done = [] { return true; });
// For sessions. Polls `is_done`, and returns false after mpp.peer_timeout. Throws PostgresError.
[[nodiscard]] bool wait_for_dispatcher(absl::FunctionRef<bool()> is_done);
// Called from _PG_init.
void initialize_control_state();

}  // namespace mpp
