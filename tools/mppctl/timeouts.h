#pragma once

#include "mppctl/cluster_config.h"

namespace mppctl {

// Throws if the cluster has a standby, and its silence would fail statements or end sessions before
// it is detached. Only warns if the timeouts are those of `accepted_config`, which may be null.
void validate_timeout_order(const ClusterConfig& config, const ClusterConfig* accepted_config);

}  // namespace mppctl
