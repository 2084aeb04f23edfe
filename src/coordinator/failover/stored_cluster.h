#pragma once

#include <optional>
#include <set>

#include "engine/control/cluster_layout.h"
#include "transaction/register/register_client.h"

namespace mpp {

// What this server's disk and configuration say about the commit register.
struct StoredCluster {
  // Those of the layout, and then those that a later resize may have added. The latter, unless they
  // may be stopped for good, are not drained.
  std::vector<ClusterNode> known_nodes;
  std::vector<ClusterNode> layout_nodes;
  VoterSet nodes_with_replicas;
  WalHistory history;
  RegisterOptions options;
  // Unless mpp.voters says otherwise.
  bool has_voter_limit = false;
};

// Returns nullopt if no layout has been replayed. Throws Error if a file is damaged, or is changed
// during the call.
std::optional<StoredCluster> read_stored_cluster();
size_t get_max_voter_count(const StoredCluster& cluster);

// Called from _PG_init.
void define_voter_setting();

}  // namespace mpp
