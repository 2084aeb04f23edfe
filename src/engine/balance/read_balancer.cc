#include "engine/balance/read_balancer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "engine/balance/median.h"

namespace mpp {
namespace {

// In seconds. The short time applies while a node is busier than its cost predicts by more than
// kSlowdownFactor, so that a sudden slowdown is followed quickly and noise is not.
constexpr double kAveragingTime = 6;
constexpr double kShortAveragingTime = 1.5;
constexpr double kSlowdownFactor = 1.8;
constexpr double kMinSlowdownBusyFraction = 0.7;
// The lower limit of both averages, which draws the cost of a nearly idle node towards 1. A node
// that has lost all its reads therefore gets some back, and is measured again.
constexpr double kMinBusyFraction = 0.04;
// Differences are ignored while no node is this busy, because nothing would be gained.
constexpr double kMinBalancedBusyFraction = 0.15;
constexpr double kMinCost = 0.25;
constexpr double kMaxCost = 64;
// In a disk-bound cluster, a moved unit is taken to cost this many times as much: its reads find
// no cached data, displace others, and are shared by fewer queries.
constexpr double kUncachedReadCost = 2.5;
// Each query by which a node's queue exceeds the mean raises the node's load by this fraction. See
// journal/main-job-on-shards.md for other values.
constexpr double kBacklogGain = 0.03;
constexpr double kMinBacklogFactor = 0.5;
// A node keeps its units while its load is within this factor of the ideal one.
constexpr double kLoadTolerance = 1.04;
// A move must leave the receiving node with at most this fraction of the giving node's load.
constexpr double kMaxMovedLoadRatio = 0.985;
// A unit returns only if its leader stays this far below the highest load; otherwise noise would
// soon move it again.
constexpr double kMaxReturnedLoadRatio = 0.975;

}  // namespace

void ReadBalancer::add_activity(NodeIndex node_index, const NodeActivity& activity) {
  if (node_index >= nodes_.size()) return;
  nodes_[node_index].activity.elapsed_seconds += activity.elapsed_seconds;
  nodes_[node_index].activity.busy_seconds += activity.busy_seconds;
  nodes_[node_index].queue_length = activity.queue_length;
}

void ReadBalancer::rebalance(std::shared_ptr<const ShardMap> map,
                             const std::vector<bool>& usable_nodes, bool is_disk_bound) {
  nodes_.resize(usable_nodes.size());
  for (size_t index = 0; index < nodes_.size(); ++index)
    nodes_[index].is_usable = usable_nodes[index];
  update_costs(is_disk_bound);
  update_backlog_factors(is_disk_bound);
  if (map != map_) install_map(std::move(map));
  evacuate_unusable_nodes();
  double total_share = 0;
  double total_speed = 0;
  for (const Node& node : nodes_) {
    if (!node.is_usable || node.shard_positions.empty()) continue;
    total_share += node.share;
    total_speed += 1 / node.get_bucket_load();
  }
  if (total_speed > 0)
    return_units_to_leaders(kMaxReturnedLoadRatio *
                            reduce_highest_loads(total_share / total_speed));
}

void ReadBalancer::update_costs(bool is_disk_bound) {
  std::vector<double> busy_fractions_per_share;
  for (const Node& node : nodes_) {
    if (!node.is_usable || node.activity.elapsed_seconds == 0 || node.share <= 0) continue;
    busy_fractions_per_share.push_back(node.activity.busy_seconds / node.activity.elapsed_seconds /
                                       node.share);
  }
  const double median = find_lower_median(std::move(busy_fractions_per_share));
  double max_busy_fraction = 0;
  for (Node& node : nodes_) {
    if (const NodeActivity activity = std::exchange(node.activity, {});
        activity.elapsed_seconds > 0) {
      const double busy_fraction = activity.busy_seconds / activity.elapsed_seconds;
      const double expected = median * node.share;
      const bool is_slowing = busy_fraction > std::max(kMinSlowdownBusyFraction,
                                                       kSlowdownFactor * node.cost * expected);
      const double weight =
          std::exp(-activity.elapsed_seconds / (is_slowing ? kShortAveragingTime : kAveragingTime));
      node.busy_fraction = std::lerp(busy_fraction, node.busy_fraction, weight);
      node.expected_busy_fraction = std::lerp(expected, node.expected_busy_fraction, weight);
    }
    if (node.is_usable) max_busy_fraction = std::max(max_busy_fraction, node.busy_fraction);
  }
  for (Node& node : nodes_) {
    double cost = std::max(node.busy_fraction, kMinBusyFraction) /
                  std::max(node.expected_busy_fraction, kMinBusyFraction);
    if (is_disk_bound) cost = std::max(1.0, cost / kUncachedReadCost);
    node.cost =
        max_busy_fraction < kMinBalancedBusyFraction ? 1 : std::clamp(cost, kMinCost, kMaxCost);
  }
}

void ReadBalancer::update_backlog_factors(bool is_disk_bound) {
  double total_length = 0;
  for (const Node& node : nodes_) total_length += node.is_usable ? node.queue_length : 0;
  const auto usable_count = static_cast<double>(std::ranges::count(nodes_, true, &Node::is_usable));
  const double mean_length = total_length / std::max(usable_count, 1.0);
  for (Node& node : nodes_) {
    const double excess_length = is_disk_bound ? 0 : node.queue_length - mean_length;
    node.backlog_factor = std::max(kMinBacklogFactor, 1 + kBacklogGain * excess_length);
  }
}

void ReadBalancer::install_map(std::shared_ptr<const ShardMap> map) {
  absl::flat_hash_map<ShardId, PhaseNodes> previous_nodes;
  for (size_t position = 0; position < assignment_.size(); ++position) {
    previous_nodes[map_->shards[position].id] = assignment_[position];
  }
  map_ = std::move(map);
  assignment_.resize(map_->shards.size());
  for (Node& node : nodes_) {
    node.phase_shares = {};
    node.share = 0;
    node.shard_positions.clear();
  }
  for (size_t position = 0; position < assignment_.size(); ++position) {
    const Shard& shard = map_->shards[position];
    for (const ReplicaLocation& replica : shard.replicas) {
      nodes_.at(replica.node_index).shard_positions.push_back(position);
    }
    const auto previous = previous_nodes.find(shard.id);
    for (size_t phase = 0; phase < kReadPhaseCount; ++phase) {
      const bool is_kept = previous != previous_nodes.end() &&
                           shard.find_replica(previous->second[phase]) != nullptr;
      assignment_[position][phase] = is_kept ? previous->second[phase] : shard.get_leader_node();
      Node& node = nodes_[assignment_[position][phase]];
      node.phase_shares[phase] += get_unit_share(position);
      node.share += get_unit_share(position);
    }
  }
}

void ReadBalancer::evacuate_unusable_nodes() {
  for (size_t position = 0; position < assignment_.size(); ++position) {
    const std::vector<ReplicaLocation>& replicas = map_->shards[position].replicas;
    const auto get_rank = [&](const ReplicaLocation& replica) {
      const Node& node = nodes_[replica.node_index];
      return std::pair(!node.is_usable, node.get_load());
    };
    for (const auto& [source, replica_id] : replicas) {
      while (!nodes_[source].is_usable && has_unit(source, position)) {
        const NodeIndex target = std::ranges::min(replicas, {}, get_rank).node_index;
        if (!nodes_[target].is_usable) break;
        apply_move({position, source, target});
      }
    }
  }
}

double ReadBalancer::reduce_highest_loads(double ideal_load) {
  const double tolerated_load = kLoadTolerance * ideal_load;
  const auto get_load = [](const Node& node) { return node.is_usable ? node.get_load() : 0; };
  while (true) {
    // Every read waits for the busiest node, so nothing is gained by offloading another.
    const auto source = std::ranges::max_element(nodes_, {}, get_load);
    const double load = get_load(*source);
    if (load <= tolerated_load) return tolerated_load;
    if (!try_offload_unit(source - nodes_.begin(), kMaxMovedLoadRatio * load, false)) return load;
  }
}

void ReadBalancer::return_units_to_leaders(double max_load) {
  for (size_t position = 0; position < assignment_.size(); ++position) {
    const Shard& shard = map_->shards[position];
    const NodeIndex leader = shard.get_leader_node();
    for (const auto& [follower, replica_id] : shard.get_followers()) {
      while (nodes_[leader].is_usable && has_unit(follower, position)) {
        const size_t phase = apply_move({position, follower, leader});
        if (nodes_[leader].get_load() <= max_load || try_offload_unit(leader, max_load, true))
          continue;
        assign_unit(position, phase, follower);
        break;
      }
    }
  }
}

double ReadBalancer::get_unit_share(size_t shard_position) const {
  const BucketRange& buckets = map_->shards[shard_position].buckets;
  return buckets.end - buckets.begin;
}

bool ReadBalancer::has_unit(NodeIndex node_index, size_t shard_position) const {
  return std::ranges::count(assignment_[shard_position], node_index) > 0;
}

void ReadBalancer::assign_unit(size_t shard_position, size_t phase, NodeIndex node_index) {
  const double share = get_unit_share(shard_position);
  Node& source = nodes_[std::exchange(assignment_[shard_position][phase], node_index)];
  source.phase_shares[phase] -= share;
  source.share -= share;
  nodes_[node_index].phase_shares[phase] += share;
  nodes_[node_index].share += share;
}

// A single query is as slow as the busiest node of its phase, so each phase is kept balanced too.
size_t ReadBalancer::apply_move(Move move) {
  const Node& source = nodes_[move.source];
  const Node& target = nodes_[move.target];
  const auto get_gain = [&](size_t phase) {
    return std::pair(assignment_[move.shard_position][phase] == move.source,
                     source.get_bucket_load() * source.phase_shares[phase] -
                         target.get_bucket_load() * target.phase_shares[phase]);
  };
  const size_t phase = std::ranges::max(std::views::iota(size_t{0}, kReadPhaseCount), {}, get_gain);
  assign_unit(move.shard_position, phase, move.target);
  return phase;
}

bool ReadBalancer::try_offload_unit(NodeIndex source, double max_load, bool is_limited_to_leaders) {
  // A breadth-first search. Each reached node has the move that would give it a unit.
  std::vector<std::optional<Move>> incoming_moves(nodes_.size());
  std::vector<NodeIndex> queue = {source};
  for (size_t head = 0; head < queue.size(); ++head) {
    const NodeIndex current = queue[head];
    const double received_share =
        current == source ? 0 : get_unit_share(incoming_moves[current]->shard_position);
    for (const size_t position : nodes_[current].shard_positions) {
      const double share = get_unit_share(position);
      const bool is_load_rising =
          received_share > share || (is_limited_to_leaders && current == source);
      if (!has_unit(current, position) ||
          (is_load_rising && nodes_[current].get_load(received_share - share) > max_load)) {
        continue;
      }
      const std::span replicas = map_->shards[position].replicas;
      for (const auto& [target, replica_id] :
           is_limited_to_leaders ? replicas.first(1) : replicas) {
        if (target == source || incoming_moves[target] || !nodes_[target].is_usable) continue;
        incoming_moves[target] = {position, current, target};
        queue.push_back(target);
        if (nodes_[target].get_load(share) > max_load) continue;
        for (NodeIndex node = target; node != source; node = incoming_moves[node]->source) {
          apply_move(*incoming_moves[node]);
        }
        return true;
      }
    }
  }
  return false;
}

}  // namespace mpp
