#pragma once

#include "mppctl/cluster_config.h"

namespace mppctl {

// The hosts of the data nodes, in the order of their first appearance.
std::vector<std::string> list_data_hosts(const ClusterConfig& config);

// Adds a mirror for each data node that has none. If the data nodes have several hosts, it is on
// another one than its primary. The result depends only on `config`, so all machines agree on it.
void add_default_mirrors(ClusterConfig& config);

}  // namespace mppctl
