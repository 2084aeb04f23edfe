#pragma once

// The placeholders by which a plan names data nodes until it starts; see kShardNodes.

#include <absl/functional/function_ref.h>

#include <span>

#include "execution/plan.h"

namespace mpp {

// Returns the placeholder for `group`. Groups with equal key hashes have the same placeholder.
NodeIndex add_node_group(QueryPlan& plan, const NodeGroup& group);
// Returns null unless `process` is the placeholder of a node group.
const NodeGroup* find_node_group(const QueryPlan& plan, NodeIndex process);
// Returns the expected number of processes in a list that may hold placeholders.
uint32_t count_processes(const QueryPlan& plan, std::span<const NodeIndex> processes);

// Returns the data nodes and the placeholders that run any slice, in ascending order.
std::vector<NodeIndex> list_participants(const QueryPlan& plan);
// Returns the data nodes and the placeholders that scan a replicated table, in ascending order.
std::vector<NodeIndex> list_replicated_table_readers(const QueryPlan& plan);

// Replaces each placeholder by the nodes that `choose_nodes` returns for it. Calls it once for each
// placeholder.
void replace_placeholders(QueryPlan& plan,
                          absl::FunctionRef<std::vector<NodeIndex>(NodeIndex)> choose_nodes);

}  // namespace mpp
