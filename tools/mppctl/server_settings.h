#pragma once

#include <string>

#include "mppctl/cluster_config.h"
#include "mppctl/runtime.h"

namespace mppctl {

// The first line of a settings file. It tells which release has started the server.
inline constexpr char kSettingsHeader[] =
    "# mppctl " MPP_VERSION " rewrites this file at every start; use its option --set.";
// The second line continues with the bounds of that release's kSupportedVersions, since 0.3.0.
inline constexpr char kVersionRangePrefix[] = "# Cluster versions:";

// Returns the data nodes from `first_index` on, in the form of the setting mpp.data_nodes.
std::string format_node_list(const ClusterConfig& config, size_t first_index = 0);

// Returns the node's settings: defaults for this machine, overridden by those of the configuration.
Settings compute_settings(const ClusterConfig& config, const NodeConfig& node,
                          const Runtime& runtime);

// Throws if a data node's share of this machine's memory is too small for its default settings.
void check_memory_share(const ClusterConfig& config, const NodeConfig& node);

// Returns the settings in the syntax of postgresql.conf.
std::string format_settings(const Settings& settings);
// The same without the header of a file.
std::string format_setting_lines(const Settings& settings);

}  // namespace mppctl
