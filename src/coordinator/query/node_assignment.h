#pragma once

// Chooses the replicas and the data nodes of a plan, and replaces its placeholders. The functions
// read the shard map, so the caller must already have its snapshot.

#include "execution/plan.h"

namespace mpp {

// For a plan that only reads. The choice follows the nodes' health and load.
void assign_plan_to_replicas(QueryPlan& plan);
// For a plan that writes. Assigns all shards, and kAnyNode is the leader of the replicated shard.
void assign_plan_to_leaders(QueryPlan& plan);

// Returns whether the data node is the avoided end of a cut link.
bool is_node_cut_off(NodeIndex node_index);
// Returns whether no data nodes that all reach each other are known to have every shard, or a
// shard's leader is cut off and cannot be replaced.
bool are_shards_disconnected();
// Returns whether that holds, and the plan sends rows from data nodes to data nodes. Its nodes are
// not assigned yet.
bool needs_cut_link(const QueryPlan& plan);
// If so, makes the session forward those rows. For a plan that PostgreSQL's executor cannot
// replace.
void avoid_cut_links(QueryPlan& plan);

}  // namespace mpp
