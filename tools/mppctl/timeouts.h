#pragma once

#include <optional>

#include "mppctl/cluster_config.h"

namespace mppctl {

// Throws if the cluster has a standby, and its silence would fail statements or end sessions before
// it is detached. The timeouts of `stored` are accepted, so that an existing cluster always starts.
void validate_timeout_order(const ClusterConfig& config,
                            const std::optional<ClusterConfig>& stored);

}  // namespace mppctl
