#pragma once

#include <optional>

#include "engine/control/control_environment.h"

namespace mpp {

// Applies the controller's decisions to the next layout, and publishes the layouts in order. All
// changes that are made while one layout is being written form the next version.
class LayoutEditor {
 public:
  // Precondition: `layout` is published.
  LayoutEditor(ControlEnvironment& environment, const ClusterLayout& layout)
      : environment_(environment), published_(layout), next_(layout) {}

  // The layout with all decisions so far. They may not have taken effect yet.
  [[nodiscard]] const ClusterLayout& get_next() const { return next_; }
  [[nodiscard]] const ClusterLayout& get_published() const { return published_; }
  [[nodiscard]] bool has_unpublished_changes() const {
    return next_.map.version != published_.map.version;
  }

  // Returns the next layout for a change. Its version has not been written yet.
  ClusterLayout& edit_layout();
  // Precondition: the node has a listed replica, and is not the leader.
  void remove_replica(ShardId shard_id, NodeIndex node_index);
  void add_replica(ShardId shard_id, ReplicaLocation replica);
  // Sets RemovedReplica::stale_since of the shard's current removed replicas to `timestamp`.
  void mark_removed_replicas_stale(ShardId shard_id, int64_t timestamp);
  // Erases the node's RemovedReplica, if the shard has one.
  void forget_removed_replica(ShardId shard_id, NodeIndex node_index);
  // Makes `replica` the leader and the only listed replica. If the shard was fenced, the removed
  // replicas are forgotten, because they may have commits that `replica` lacks.
  void replace_replicas(ShardId shard_id, ReplicaLocation replica);
  // Removes all listed replicas, and makes Shard::is_fenced() true.
  void fence_shard(ShardId shard_id, NodeIndex node_index);
  // Precondition: the node has a listed replica.
  void change_leader(ShardId shard_id, NodeIndex node_index);
  // Returns the parts with their shard ids and replica id.
  std::vector<SplitPart> allocate_parts(std::span<const BucketRange> ranges);
  // Each part gets a replica on every node that has a listed replica of the shard.
  void split_shard(ShardId shard_id, std::span<const SplitPart> parts);

  // Writes and publishes the changes as far as the environment allows without blocking.
  void publish_changes();

 private:
  Shard& edit_shard(ShardId shard_id);

  ControlEnvironment& environment_;
  ClusterLayout published_;
  // Is being made durable.
  std::optional<ClusterLayout> written_;
  ClusterLayout next_;
  bool has_unwritten_changes_ = false;
};

}  // namespace mpp
