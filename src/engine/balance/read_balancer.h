#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "common/shard_map.h"
#include "engine/balance/probe_protocol.h"
#include "engine/balance/read_advice.h"

namespace mpp {

// Assigns the reads of each shard to its replicas so that all nodes are equally busy. The unit of
// assignment is one shard in one phase. A unit stays with its leader unless that would overload the
// leader, and each round starts from the previous assignment, so that caches stay valid.
class ReadBalancer {
 public:
  // Accumulates until the next round.
  void add_activity(NodeIndex node_index, const NodeActivity& activity);
  // Runs one round. `usable_nodes` is indexed by node, and covers all nodes of `map`. In a
  // disk-bound cluster, only a much slower node loses reads.
  void rebalance(std::shared_ptr<const ShardMap> map, const std::vector<bool>& usable_nodes,
                 bool is_disk_bound = false);

  // `shard_position` is an index into the shards of the last round's map.
  [[nodiscard]] NodeIndex get_reading_node(size_t shard_position, size_t phase) const {
    return assignment_[shard_position][phase];
  }
  [[nodiscard]] double get_relative_cost(NodeIndex node_index) const {
    return nodes_[node_index].cost;
  }
  [[nodiscard]] double get_backlog_factor(NodeIndex node_index) const {
    return nodes_[node_index].backlog_factor;
  }
  [[nodiscard]] double get_busy_fraction(NodeIndex node_index) const {
    return nodes_[node_index].busy_fraction;
  }

 private:
  using PhaseNodes = std::array<NodeIndex, kReadPhaseCount>;

  struct Node {
    bool is_usable = false;
    NodeActivity activity;
    // Moving averages of the node's busy fraction, and of the one that the median node would have
    // had with this node's share.
    double busy_fraction = 0;
    double expected_busy_fraction = 0;
    // The time that a read of one bucket takes, relative to the median node.
    double cost = 1;
    // See NodeActivity. The latest value counts, because a queue is already a sum over time.
    double queue_length = 0;
    // Above 1 while the node's queue is longer than the mean, so that the node catches up.
    double backlog_factor = 1;
    // The number of buckets that the node reads, in each phase and in all together.
    std::array<double, kReadPhaseCount> phase_shares{};
    double share = 0;
    // The shards of which the node has a replica.
    std::vector<size_t> shard_positions;

    [[nodiscard]] double get_bucket_load() const { return cost * backlog_factor; }
    [[nodiscard]] double get_load(double added_share = 0) const {
      return get_bucket_load() * (share + added_share);
    }
  };

  struct Move {
    size_t shard_position = 0;
    NodeIndex source = 0;
    NodeIndex target = 0;
  };

  void update_costs(bool is_disk_bound);
  void update_backlog_factors(bool is_disk_bound);
  void install_map(std::shared_ptr<const ShardMap> map);
  void evacuate_unusable_nodes();
  // Returns the highest load that remains.
  double reduce_highest_loads(double ideal_load);
  void return_units_to_leaders(double max_load);

  [[nodiscard]] double get_unit_share(size_t shard_position) const;
  [[nodiscard]] bool has_unit(NodeIndex node_index, size_t shard_position) const;
  void assign_unit(size_t shard_position, size_t phase, NodeIndex node_index);
  // Returns the phase of the moved unit.
  size_t apply_move(Move move);
  // Moves one unit away from `source`, along the shortest chain of moves that raises no node above
  // `max_load`. Returns false if there is no such chain.
  bool try_offload_unit(NodeIndex source, double max_load, bool is_limited_to_leaders);

  std::shared_ptr<const ShardMap> map_;
  // Parallel to map_->shards.
  std::vector<PhaseNodes> assignment_;
  std::vector<Node> nodes_;
};

}  // namespace mpp
