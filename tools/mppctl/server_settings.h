#pragma once

#include <string>

#include "mppctl/cluster_config.h"
#include "mppctl/runtime.h"

namespace mppctl {

// Returns the node's settings: defaults for this machine, overridden by those of the configuration.
Settings compute_settings(const ClusterConfig& config, const NodeConfig& node,
                          const Runtime& runtime);

// Returns the settings in the syntax of postgresql.conf.
std::string format_settings(const Settings& settings);

}  // namespace mppctl
