#include "engine/control/shard_allocation.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <tuple>

namespace mpp {
namespace {

// Two nodes preferably share this many shards, which gives a node four peers at two copies. Fewer
// peers cannot absorb the load of a lost node, and more make a double failure likelier to hit both
// replicas of a shard.
constexpr int kPreferredSharedShardCount = 2;
// A split is chosen so that the busiest node leads at most this multiple of the mean.
constexpr double kMaxImbalance = 1.125;

size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

class TargetPlanner {
 public:
  TargetPlanner(std::span<const AllocationNode> nodes, size_t copy_count, ClusterLayout& layout,
                std::span<const size_t> part_counts)
      : nodes_(nodes),
        copy_count_(copy_count),
        part_counts_(part_counts),
        shards_(layout.map.shards),
        targets_(layout.targets),
        loads_(nodes.size()),
        shared_counts_(nodes.size(), std::vector<int>(nodes.size())) {
    for (NodeIndex node = 0; node < nodes.size(); ++node) {
      if (is_available(node)) available_nodes_.push_back(node);
    }
  }

  void retain_valid_targets() {
    for (size_t position = 0; position < shards_.size(); ++position) {
      for (const NodeIndex node : std::exchange(targets_[position], {})) {
        if (node >= nodes_.size()) continue;
        const NodeAvailability limit = shards_[position].find_replica(node) != nullptr
                                           ? NodeAvailability::kLost
                                           : NodeAvailability::kAbsent;
        if (nodes_[node].availability <= limit && targets_[position].size() < copy_count_ &&
            is_zone_free(position, node)) {
          add_target(position, node);
        }
      }
    }
  }

  void add_missing_targets() {
    for (size_t position = 0; position < shards_.size(); ++position) {
      for (size_t count = targets_[position].size(); count < copy_count_; ++count)
        add_best_target(position);
    }
  }

  void balance_replicas() {
    const int retained_load = compute_retained_count(copy_count_);
    do {
      std::ranges::stable_sort(available_nodes_, {}, [&](NodeIndex node) { return loads_[node]; });
    } while (std::ranges::any_of(available_nodes_,
                                 [&](NodeIndex node) { return try_move_to(node, retained_load); }));
  }

  void balance_leaders() {
    std::vector<std::vector<size_t>> led_positions(nodes_.size());
    for (size_t position = 0; position < shards_.size(); ++position) {
      if (targets_[position].empty()) continue;
      std::vector<size_t>& positions = led_positions[targets_[position][0]];
      positions.insert(positions.end(), get_weight(position), position);
    }
    const size_t retained_count = compute_retained_count(1);
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (const NodeIndex node : available_nodes_) {
        if (led_positions[node].size() <= retained_count) continue;
        has_changed |= try_pass_on_leadership(node, led_positions);
      }
    }
  }

 private:
  [[nodiscard]] bool is_available(NodeIndex node) const {
    return nodes_[node].availability == NodeAvailability::kAvailable;
  }

  [[nodiscard]] bool is_split_pending(size_t position) const {
    return !part_counts_.empty() && part_counts_[position] > 0;
  }

  [[nodiscard]] int get_weight(size_t position) const {
    return is_split_pending(position) ? static_cast<int>(part_counts_[position]) : 1;
  }

  // While splits are pending, a node gives away only what exceeds its final share. It would
  // otherwise get shards back later.
  [[nodiscard]] int compute_retained_count(size_t count_per_shard) const {
    size_t total_weight = 0;
    for (size_t position = 0; position < shards_.size(); ++position) {
      total_weight += get_weight(position);
    }
    if (total_weight == shards_.size() || available_nodes_.empty()) return 0;
    return static_cast<int>(
        divide_rounding_up(total_weight * count_per_shard, available_nodes_.size()));
  }

  [[nodiscard]] bool has_files(size_t position, NodeIndex node) const {
    return shards_[position].find_replica(node) != nullptr ||
           nodes_[node].stored_shard_ids.contains(shards_[position].id);
  }

  // Returns whether `node` may join the shard's targets, without the target `replaced`.
  [[nodiscard]] bool is_zone_free(size_t position, NodeIndex node,
                                  std::optional<NodeIndex> replaced = {}) const {
    const std::string& zone = nodes_[node].zone;
    return std::ranges::none_of(targets_[position], [&](NodeIndex other) {
      return other == node || (other != replaced && !zone.empty() && nodes_[other].zone == zone);
    });
  }

  [[nodiscard]] int get_peer_cost(size_t position, NodeIndex node,
                                  std::optional<NodeIndex> replaced = {}) const {
    int cost = 0;
    for (const NodeIndex other : targets_[position]) {
      const int count = shared_counts_[node][other];
      if (other == replaced || (count > 0 && count < kPreferredSharedShardCount)) continue;
      cost += std::max(count, 1);
    }
    return cost;
  }

  void count_target(size_t position, NodeIndex node, int increment) {
    loads_[node] += increment * get_weight(position);
    for (const NodeIndex other : targets_[position]) {
      shared_counts_[node][other] += increment;
      shared_counts_[other][node] += increment;
    }
  }

  void add_target(size_t position, NodeIndex node) {
    count_target(position, node, 1);
    targets_[position].push_back(node);
  }

  void add_best_target(size_t position) {
    const NodeIndex leader = shards_[position].get_leader_node();
    std::optional<std::tuple<bool, int, int, size_t, NodeIndex>> best;
    for (const NodeIndex node : available_nodes_) {
      if (!is_zone_free(position, node)) continue;
      const std::tuple cost(!has_files(position, node), loads_[node], get_peer_cost(position, node),
                            (node + nodes_.size() - leader) % nodes_.size(), node);
      if (!best || cost < *best) best = cost;
    }
    if (best) add_target(position, std::get<NodeIndex>(*best));
  }

  // Moves one target to `node` from a node that has at least two more, and over `retained_load`.
  bool try_move_to(NodeIndex node, int retained_load) {
    std::optional<std::tuple<int, bool, bool, int, size_t, NodeIndex>> best;
    for (size_t position = 0; position < shards_.size(); ++position) {
      if (is_split_pending(position)) continue;
      for (const NodeIndex source : targets_[position]) {
        if (loads_[source] <= std::max(loads_[node] + 1, retained_load) || !is_available(source) ||
            !is_zone_free(position, node, source)) {
          continue;
        }
        const std::tuple cost(-loads_[source], !has_files(position, node),
                              has_files(position, source), get_peer_cost(position, node, source),
                              position, source);
        if (!best || cost < *best) best = cost;
      }
    }
    if (!best) return false;
    const size_t position = std::get<size_t>(*best);
    std::erase(targets_[position], std::get<NodeIndex>(*best));
    count_target(position, std::get<NodeIndex>(*best), -1);
    add_target(position, node);
    return true;
  }

  // Searches breadth first for a path of shards from `start` to a node that leads at least two
  // shards fewer, and moves the leadership of each shard one step along it.
  bool try_pass_on_leadership(NodeIndex start, std::vector<std::vector<size_t>>& led_positions) {
    std::vector<NodeIndex> queue = {start};
    absl::flat_hash_map<NodeIndex, size_t> incoming_positions = {{start, 0}};
    for (size_t index = 0; index < queue.size(); ++index) {
      NodeIndex node = queue[index];
      if (led_positions[node].size() + 2 <= led_positions[start].size()) {
        while (node != start) {
          const size_t position = incoming_positions.at(node);
          std::vector<NodeIndex>& targets = targets_[position];
          const NodeIndex previous = targets[0];
          std::iter_swap(targets.begin(), std::ranges::find(targets, node));
          led_positions[node].push_back(position);
          std::erase(led_positions[previous], position);
          node = previous;
        }
        return true;
      }
      for (const size_t position : led_positions[node]) {
        if (is_split_pending(position)) continue;
        for (const NodeIndex follower : targets_[position]) {
          if (is_available(follower) && incoming_positions.emplace(follower, position).second) {
            queue.push_back(follower);
          }
        }
      }
    }
    return false;
  }

  const std::span<const AllocationNode> nodes_;
  const size_t copy_count_;
  const std::span<const size_t> part_counts_;
  const std::vector<Shard>& shards_;
  std::vector<std::vector<NodeIndex>>& targets_;
  std::vector<NodeIndex> available_nodes_;
  // By node, the total weight of the shards of which it is a target.
  std::vector<int> loads_;
  // By pair of nodes, the number of shards of which both are targets.
  std::vector<std::vector<int>> shared_counts_;
};

// Returns the nodes in a cyclic order in which those of each zone are evenly spaced.
std::vector<NodeIndex> interleave_zones(std::span<const AllocationNode> nodes) {
  std::vector<double> angles;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const auto count_zone = [&](auto range) {
      return std::ranges::count(range, nodes[index].zone, &AllocationNode::zone);
    };
    angles.push_back((count_zone(nodes.first(index)) + 0.5) / count_zone(nodes));
  }
  std::vector<NodeIndex> ring(nodes.size());
  std::iota(ring.begin(), ring.end(), 0);
  std::ranges::stable_sort(ring, {}, [&](NodeIndex node) { return angles[node]; });
  return ring;
}

}  // namespace

size_t limit_copy_count(std::span<const AllocationNode> nodes, size_t copy_count) {
  std::set<std::string_view> zones;
  const size_t zone_count = std::ranges::count_if(nodes, [&](const AllocationNode& node) {
    return node.availability != NodeAvailability::kDrained &&
           (node.zone.empty() || zones.insert(node.zone).second);
  });
  return std::clamp<size_t>(zone_count, 1, copy_count);
}

void plan_targets(std::span<const AllocationNode> nodes, size_t copy_count, ClusterLayout& layout,
                  std::span<const size_t> part_counts) {
  TargetPlanner planner(nodes, copy_count, layout, part_counts);
  planner.retain_valid_targets();
  planner.add_missing_targets();
  planner.balance_replicas();
  planner.balance_leaders();
}

ClusterLayout make_layout(ShardMap map) {
  ClusterLayout layout{.map = std::move(map)};
  for (const Shard& shard : layout.map.shards) {
    layout.targets.push_back({shard.get_leader_node()});
    layout.bucket_ranges.push_back(shard.buckets);
  }
  return layout;
}

ClusterLayout make_initial_layout(std::span<const AllocationNode> nodes, size_t copy_count) {
  ClusterLayout layout = make_layout(make_initial_shard_map(nodes.size(), kShardsPerNode));
  // Each shard is offered to the leader's successors in the ring, and keeps the first that are
  // valid.
  const std::vector<NodeIndex> ring = interleave_zones(nodes);
  for (size_t start = 0; start < ring.size(); ++start) {
    for (size_t rank = 0; rank < kShardsPerNode; ++rank) {
      for (size_t step = 0; step + 1 < ring.size(); ++step) {
        const size_t distance = 1 + (rank / kPreferredSharedShardCount + step) % (ring.size() - 1);
        layout.targets[ring[start] * kShardsPerNode + rank].push_back(
            ring[(start + distance) % ring.size()]);
      }
    }
  }
  plan_targets(nodes, copy_count, layout);
  for (size_t position = 0; position < layout.targets.size(); ++position) {
    std::vector<ReplicaLocation>& replicas = layout.map.shards[position].replicas;
    replicas.clear();
    for (const NodeIndex node : layout.targets[position])
      replicas.push_back({node, kInitialReplicaId});
  }
  return layout;
}

std::vector<BucketRange> plan_split(BucketRange buckets, size_t node_count) {
  const size_t bucket_count = buckets.end - buckets.begin;
  const size_t max_bucket_count = divide_rounding_up(kBucketCount, kShardsPerNode * node_count);
  size_t part_count = divide_rounding_up(bucket_count, max_bucket_count);
  if (part_count <= 1) return {};
  // All shards have about the same size, and are split in the same way.
  const size_t shard_count = (kBucketCount + bucket_count / 2) / bucket_count;
  while (divide_rounding_up(shard_count * part_count, node_count) * node_count >
         kMaxImbalance * shard_count * part_count) {
    ++part_count;
  }
  return divide_buckets(buckets, part_count);
}

std::vector<BucketRange> divide_buckets(BucketRange buckets, size_t part_count) {
  const size_t bucket_count = buckets.end - buckets.begin;
  const auto get_first_bucket = [&](size_t part) {
    return static_cast<uint32_t>(buckets.begin + part * bucket_count / part_count);
  };
  std::vector<BucketRange> parts;
  for (size_t part = 0; part < part_count; ++part) {
    parts.push_back({get_first_bucket(part), get_first_bucket(part + 1)});
  }
  return parts;
}

}  // namespace mpp
