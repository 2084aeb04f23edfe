#pragma once

#include "coordinator/cluster/dispatcher/drained_node_record.h"
#include "coordinator/cluster/dispatcher/witness_control.h"
#include "coordinator/cluster/shared/shard_locks.h"
#include "engine/control/shard_controller.h"

namespace mpp {

// Runs the ShardController on the dispatcher's main thread, outside a transaction: it connects it
// to the nodes, to the layout's file and to shared memory.
class ShardControl final : private ControlEnvironment {
 public:
  // Precondition: `layout` is published.
  ShardControl(NodeSupervisor& supervisor, const ClusterLayout& layout);

  // Returns false if the message is not meant for the controller.
  bool handle_message(const NodeMessage& message);
  // Does the work that is due, and returns the time until more is. Throws Error or PostgresError.
  std::chrono::milliseconds run_due_work();
  // Call it when the server shuts down in order. Throws Error or PostgresError.
  void prepare_shutdown() { drained_nodes_.clear_nodes(); }

 private:
  NodeConnection get_connection(NodeIndex node_index) override;
  uint64_t send_request(NodeIndex node_index, uint32_t generation, ReplicaRequest request) override;
  void write_layout(const ClusterLayout& layout) override;
  bool try_publish_layout(const ClusterLayout& layout) override;
  bool try_acquire_lock(ShardLockKind kind, ShardId shard_id, bool is_deferrable) override;
  void release_lock(ShardLockKind kind, ShardId shard_id) override;
  ControlTime get_transaction_duration() override { return get_recent_lock_duration(); }
  bool is_outcome_forgotten(Gxid gxid) override;
  Gxid try_assign_fence_gxid() override;
  void log_event(const std::string& message) override;

  void apply_session_requests();
  void report_missing_votes();
  void update_quorum();
  bool try_store_layout_position();
  void update_nodes();
  void update_cluster_version();

  NodeSupervisor& supervisor_;
  // The published node list.
  std::vector<ClusterNode> nodes_;
  // Of ControlState::requested_nodes.
  uint64_t applied_nodes_version_ = 0;
  // By node: the generation of the connection and the map version of the last AnnounceShardMap.
  std::vector<std::pair<uint32_t, ReplicaId>> announcements_{kMaxNodeCount};
  // The end of the unpublished layout in the WAL; 0 while a backup's pause delays its write.
  uint64_t layout_position_ = 0;
  std::optional<PositionRequest> position_request_;
  WitnessControl witnesses_{supervisor_};
  DrainedNodeRecord drained_nodes_;
  bool lacks_quorum_ = false;
  // When the current series of removal requests began, and the latest of them.
  ControlTime first_removal_request_time_{};
  std::optional<ControlTime> last_removal_request_time_;
  // ReadRouting::probe_round_count at the first of them.
  uint64_t first_probe_round_ = 0;
  // Makes run_due_work() run the controller before the next regular step.
  bool has_event_ = true;
  ControlTime controller_time_{};
  std::chrono::steady_clock::time_point last_step_time_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point next_summary_time_;
  ShardController controller_;
};

}  // namespace mpp
