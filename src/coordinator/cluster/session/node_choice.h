#pragma once

// The choice of data nodes for work that several of them can do.

#include <chrono>
#include <memory>
#include <span>
#include <vector>

#include "common/shard_map.h"

namespace mpp {

// Chooses the replicas for one attempt of one read. It returns a node that is avoided or down if
// there is no better one, so that the read waits for that node or fails with its name.
class ReplicaChooser {
 public:
  // Reads the current shard map. The caller must already have its snapshot: a replica in an older
  // map may have been removed since, and lack a commit that the snapshot sees. If
  // `needs_replicated_shard` is true, nodes without a replica of the replicated tables are avoided.
  explicit ReplicaChooser(bool needs_replicated_shard);
  ReplicaChooser(bool needs_replicated_shard, size_t phase);

  [[nodiscard]] const ShardMap& get_map() const { return *map_; }
  // `shard` is from get_map(), and may be the replicated shard. Returns the leader of a shard that
  // the transaction has written.
  ShardRoute choose_replica(const Shard& shard);
  // Returns up to `count` of `candidates`, drawn at random with a preference for fast and idle
  // nodes.
  static std::vector<NodeIndex> choose_idle_nodes(std::span<const NodeIndex> candidates,
                                                  uint32_t count);

 private:
  enum class Availability : uint8_t {
    kHealthy,
    kAvoided,
    kSilent,
    kDamaged,
    kLacksReplicatedShard,
    kDown
  };

  [[nodiscard]] Availability get_availability(NodeIndex node_index) const;
  [[nodiscard]] ReplicaLocation choose_unwritten_replica(const Shard& shard) const;

  const std::shared_ptr<const ShardMap> map_;
  const size_t phase_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  // Both are indexed by node.
  std::vector<bool> has_needed_replicas_;
  std::vector<uint32_t> chosen_shard_counts_;
};

// Returns false if a statement may need a node on which it cannot read the replicated tables,
// because the node lacks them or the transaction has written them. The plan must then send their
// rows. `needs_leaders` is false for a read, which may use any replica of an unwritten shard.
[[nodiscard]] bool can_all_nodes_read_replicated_tables(bool needs_leaders);

}  // namespace mpp
