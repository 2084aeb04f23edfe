#include "coordinator/query/node_assignment.h"

#include <algorithm>
#include <cmath>

#include "common/error.h"
#include "coordinator/cluster/session/locator_stability.h"
#include "coordinator/cluster/session/node_choice.h"
#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/session/vote_collector.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "coordinator/query/query_settings.h"
#include "coordinator/write/shard_routing.h"
#include "planner/exchange_forwarding.h"
#include "planner/node_placeholders.h"
#include "planner/plan_tree.h"

namespace mpp {
namespace {

std::vector<ReplicaId> list_replica_ids_by_node(const Shard& shard) {
  std::vector<ReplicaId> replica_ids;
  for (const auto& [node_index, replica_id] : shard.replicas) {
    replica_ids.resize(std::max<size_t>(replica_ids.size(), node_index + 1));
    replica_ids[node_index] = replica_id;
  }
  return replica_ids;
}

ShardId get_shard_id(const ShardRoute& route) { return route.replica.shard_id; }

// With groups of g senders and r receivers, a sender transmits g + r / g bundles instead of r
// messages, which is least if g is the square root of r.
void choose_relay_groups(PlanNode& node) {
  auto* exchange = get_operator<ExchangeOperator>(node);
  if (exchange == nullptr || exchange->kind == ExchangeKind::kConsolidate ||
      exchange->receivers.size() < get_relay_receiver_count()) {
    return;
  }
  const double group_size = std::ceil(std::sqrt(exchange->receivers.size()));
  exchange->relay_group_count = static_cast<uint16_t>(exchange->senders.size() / group_size);
}

void note_locator_scan(const PlanNode& node, const QueryPlan& plan, const ShardMap& map) {
  const auto* scan = std::get_if<ScanOperator>(&node.operation);
  const auto is_locator = [](const ScanColumn& column) {
    return column.schema.column_number == kRowLocatorColumn;
  };
  if (scan == nullptr || scan->is_replicated || std::ranges::none_of(scan->columns, is_locator))
    return;
  const std::span<const StorageId> partition_ids = scan->partition_storage_ids;
  note_locator_reads(partition_ids.empty() ? std::span(&scan->storage_id, 1) : partition_ids,
                     plan.shards, map);
}

// Precondition: plan.shards has the routes of all shards that the plan uses.
void assign_nodes(QueryPlan& plan, const ShardMap& map,
                  absl::FunctionRef<NodeIndex()> choose_any_node) {
  // A replica that was copied after the transaction's writes lacks them, even on the same node.
  check_written_leaders(map);
  visit_roots(plan, [&](PlanNode& root) {
    visit_plan(root, [&](PlanNode& node) { note_locator_scan(node, plan, map); });
  });
  const std::vector<NodeIndex> shard_nodes = list_assigned_nodes(plan.shards);
  if (plan.node_count == 1 && shard_nodes.size() > 1) {
    throw Error(sqlstate::kSerializationFailure,
                "the statement was planned for one data node, and the cluster has grown since", {},
                "Retry the transaction.");
  }
  replace_placeholders(plan, [&](NodeIndex placeholder) -> std::vector<NodeIndex> {
    const NodeGroup* group = find_node_group(plan, placeholder);
    if (group == nullptr)
      return placeholder == kAnyNode ? std::vector{choose_any_node()} : shard_nodes;
    if (!group->key_hash) return ReplicaChooser::choose_idle_nodes(shard_nodes, group->node_count);
    const ShardId shard_id = map.get_shard_for_hash(*group->key_hash).id;
    return {std::ranges::find(plan.shards, shard_id, get_shard_id)->node_index};
  });
  visit_roots(plan, [](PlanNode& root) { visit_plan(root, choose_relay_groups); });
}

bool is_failover_pending(const Shard& shard) {
  const auto is_up = [](ReplicaLocation replica) { return is_node_up(replica.node_index); };
  return !is_up(shard.replicas.front()) && std::ranges::any_of(shard.get_followers(), is_up);
}

// A plan that writes is not repeated. It therefore locks the shards that it only reads too, so that
// no planned change takes their leaders, and waits for the successors of the leaders that are down.
std::shared_ptr<const ShardMap> lock_leaders(const QueryPlan& plan) {
  const std::vector<NodeIndex> participants = list_participants(plan);
  const bool uses_any_node = std::ranges::binary_search(participants, kAnyNode);
  const bool uses_shards = participants.size() > (uses_any_node ? 1 : 0);
  if (uses_any_node) list_table_shards(/*is_replicated=*/true);
  if (uses_shards) list_table_shards(/*is_replicated=*/false);
  for (FailoverWait wait;; FailoverWait::wait_for_next_poll()) {
    std::shared_ptr<const ShardMap> map = get_shard_map();
    const bool is_pending = (uses_any_node && is_failover_pending(map->replicated_shard)) ||
                            (uses_shards && std::ranges::any_of(map->shards, is_failover_pending));
    if (!is_pending || wait.has_timed_out()) return map;
  }
}

// The controller moves a leadership only from a node that is avoided as partitioned, and not to a
// node that it has evicted as slow.
bool keeps_cut_off_leader(const Shard& shard) {
  if (shard.replicas.empty() || !is_node_cut_off(shard.get_leader_node())) return false;
  const auto& nodes = get_read_routing().nodes;
  return nodes[shard.get_leader_node()].avoidance_reason != AvoidanceReason::kPartitioned ||
         std::ranges::all_of(shard.replicas, [&](ReplicaLocation replica) {
           return nodes[replica.node_index].avoidance_reason != AvoidanceReason::kNone;
         });
}

}  // namespace

void assign_plan_to_replicas(QueryPlan& plan) {
  const std::vector<NodeIndex> readers = list_replicated_table_readers(plan);
  ReplicaChooser chooser(!readers.empty() && readers != std::vector{kAnyNode});
  const ShardMap& map = chooser.get_map();
  if (std::ranges::binary_search(list_participants(plan), kShardNodes)) {
    for (const Shard& shard : map.shards) plan.shards.push_back(chooser.choose_replica(shard));
  }
  for (const NodeGroup& group : plan.node_groups) {
    if (!group.key_hash) continue;
    const Shard& shard = map.get_shard_for_hash(*group.key_hash);
    if (std::ranges::count(plan.shards, shard.id, get_shard_id) == 0) {
      plan.shards.push_back(chooser.choose_replica(shard));
    }
  }
  if (!readers.empty())
    plan.replicated_replica_ids = list_replica_ids_by_node(map.replicated_shard);
  assign_nodes(plan, map, [&] { return chooser.choose_replica(map.replicated_shard).node_index; });
}

bool is_node_cut_off(NodeIndex node_index) {
  return get_read_routing().nodes[node_index].is_cut_off;
}

bool are_shards_disconnected() {
  if (get_read_routing().avoidance_count == 0) return false;
  const auto is_connected = [](NodeIndex node_index) {
    return is_node_up(node_index) && !is_node_cut_off(node_index);
  };
  const std::shared_ptr<const ShardMap> map = get_shard_map();
  return std::ranges::any_of(map->shards, [&](const Shard& shard) {
    if (keeps_cut_off_leader(shard)) return true;
    return std::ranges::any_of(shard.replicas, is_node_cut_off, &ReplicaLocation::node_index) &&
           std::ranges::none_of(shard.replicas, is_connected, &ReplicaLocation::node_index);
  });
}

bool needs_cut_link(const QueryPlan& plan) {
  return are_shards_disconnected() && has_node_exchange(plan);
}

void avoid_cut_links(QueryPlan& plan) {
  if (needs_cut_link(plan)) forward_exchanges_through_session(plan);
}

void assign_plan_to_leaders(QueryPlan& plan) {
  const std::shared_ptr<const ShardMap> map = lock_leaders(plan);
  plan.shards = assign_shards_to_leaders(*map);
  plan.replicated_replica_ids = list_replica_ids_by_node(map->replicated_shard);
  assign_nodes(plan, *map, [&] { return map->replicated_shard.get_leader_node(); });
}

}  // namespace mpp
