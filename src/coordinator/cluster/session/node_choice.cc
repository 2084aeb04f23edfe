#include "coordinator/cluster/session/node_choice.h"

#include <algorithm>
#include <random>
#include <ranges>

#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "coordinator/cluster/shared/shared_state.h"

namespace mpp {
namespace {

// Keeps a saturated node eligible, so that equally saturated nodes share the work.
constexpr double kMinIdleFraction = 0.2;
// A node with a higher relative cost is chosen last. It appears idle only because the balancer
// gives it few shards, and it would delay any other work.
constexpr double kMaxRelativeCost = 2;
// Reads avoid a node for this long after one of them failed on a damaged file there. That gives the
// shard controller time to remove the damaged replica from the map.
constexpr std::chrono::seconds kDamageAvoidanceTime{2};

// Returns a random key. The nodes with the lowest keys are a sample that is weighted by the square
// of their spare capacity. A deterministic choice would send all queries between two measurements
// to the same nodes.
std::pair<bool, double> draw_sampling_key(NodeIndex node_index) {
  static std::minstd_rand generator(generate_random_id());
  const ReadRouting::Node& node = get_read_routing().nodes.at(node_index);
  const double spare_capacity = (kMinIdleFraction + 1 - node.busy_fraction) /
                                (node.relative_cost * node.backlog_factor * node.backlog_factor);
  return {node.relative_cost > kMaxRelativeCost || node.avoidance_reason != AvoidanceReason::kNone,
          std::exponential_distribution(spare_capacity * spare_capacity)(generator)};
}

}  // namespace

ReplicaChooser::ReplicaChooser(bool needs_replicated_shard)
    : ReplicaChooser(needs_replicated_shard, get_read_routing().read_count++ % kReadPhaseCount) {}

ReplicaChooser::ReplicaChooser(bool needs_replicated_shard, size_t phase)
    : map_(get_shard_map()),
      phase_(phase),
      has_needed_replicas_(kMaxNodeCount, !needs_replicated_shard),
      chosen_shard_counts_(kMaxNodeCount) {
  if (!needs_replicated_shard) return;
  for (const ReplicaLocation& replica : map_->replicated_shard.replicas) {
    has_needed_replicas_.at(replica.node_index) = true;
  }
}

ReplicaChooser::Availability ReplicaChooser::get_availability(NodeIndex node_index) const {
  if (get_node_status(node_index).get_state() != NodeState::kUp) return Availability::kDown;
  if (!has_needed_replicas_[node_index]) return Availability::kLacksReplicatedShard;
  const ReadRouting::Node& node = get_read_routing().nodes[node_index];
  if (start_time_ < node.damage_time.load() + kDamageAvoidanceTime) return Availability::kDamaged;
  const AvoidanceReason reason = node.avoidance_reason;
  if (reason == AvoidanceReason::kNone) return Availability::kHealthy;
  return reason == AvoidanceReason::kSilent ? Availability::kSilent : Availability::kAvoided;
}

ReplicaLocation ReplicaChooser::choose_unwritten_replica(const Shard& shard) const {
  const int preferred_node = get_read_routing().preferences[phase_].at(shard.id) - 1;
  const bool is_preference_listed = shard.find_replica(preferred_node) != nullptr;
  const NodeIndex first_choice = is_preference_listed ? preferred_node : shard.get_leader_node();
  using Rank = std::pair<Availability, std::pair<bool, double>>;
  std::optional<Rank> best_rank;
  ReplicaLocation best_replica;
  for (const ReplicaLocation& replica : shard.replicas) {
    const NodeIndex node = replica.node_index;
    Rank rank{get_availability(node), {node != first_choice, chosen_shard_counts_[node]}};
    if (shard.id == kReplicatedShardId) rank.second = draw_sampling_key(node);
    if (!best_rank || rank < *best_rank) {
      best_rank = rank;
      best_replica = replica;
    }
  }
  return best_replica;
}

ShardRoute ReplicaChooser::choose_replica(const Shard& shard) {
  const std::optional<ReplicaLocation> leader = find_written_leader(shard.id);
  const ReplicaLocation replica = leader ? *leader : choose_unwritten_replica(shard);
  ++chosen_shard_counts_[replica.node_index];
  return {{shard.id, replica.replica_id},
          replica.node_index,
          static_cast<uint16_t>(shard.buckets.begin)};
}

std::vector<NodeIndex> ReplicaChooser::choose_idle_nodes(std::span<const NodeIndex> candidates,
                                                         uint32_t count) {
  std::vector<std::pair<std::pair<bool, double>, NodeIndex>> keyed_nodes;
  for (const NodeIndex node : candidates) keyed_nodes.emplace_back(draw_sampling_key(node), node);
  std::ranges::sort(keyed_nodes);
  const auto nodes = keyed_nodes | std::views::take(count) | std::views::values;
  return {nodes.begin(), nodes.end()};
}

bool can_all_nodes_read_replicated_tables(bool needs_leaders) {
  if (find_written_leader(kReplicatedShardId)) return false;
  const std::shared_ptr<const ShardMap> map = get_shard_map();
  std::vector<bool> has_replica(kMaxNodeCount);
  for (const auto& [node_index, replica_id] : map->replicated_shard.replicas)
    has_replica[node_index] = true;
  const auto can_serve_read = [&](const ReplicaLocation& replica) {
    const NodeIndex node = replica.node_index;
    return has_replica[node] && get_node_status(node).get_state() == NodeState::kUp &&
           get_read_routing().nodes[node].avoidance_reason == AvoidanceReason::kNone;
  };
  return std::ranges::all_of(map->shards, [&](const Shard& shard) -> bool {
    if (!needs_leaders && !find_written_leader(shard.id) &&
        std::ranges::any_of(shard.replicas, can_serve_read))
      return true;
    // Writes need a shard's leader. If that is down, the next replica that is up takes over.
    const auto replica =
        std::ranges::find(shard.replicas, NodeState::kUp, [](const ReplicaLocation& location) {
          return get_node_status(location.node_index).get_state();
        });
    return has_replica[replica == shard.replicas.end() ? shard.get_leader_node()
                                                       : replica->node_index];
  });
}

}  // namespace mpp
