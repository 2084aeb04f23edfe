#pragma once

// Chooses the replicas and the data nodes of a plan, and replaces its placeholders. The functions
// read the shard map, so the caller must already have its snapshot.

#include "execution/plan.h"

namespace mpp {

// For a plan that only reads. The choice follows the nodes' health and load.
void assign_plan_to_replicas(QueryPlan& plan);
// For a plan that writes. Assigns all shards, and kAnyNode is the leader of the replicated shard.
void assign_plan_to_leaders(QueryPlan& plan);

// Returns whether the plan sends rows from data nodes to data nodes, and no nodes that all reach
// each other are known to have every shard. Its nodes are not assigned yet.
bool needs_cut_link(const QueryPlan& plan);

}  // namespace mpp
