#pragma once

// The conditions that `start` verifies once this machine's servers run.

#include "mppctl/commands.h"

namespace mppctl {

class CatchUpTimeout : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Waits until the coordinator can use the data nodes among `servers`, and until these have caught
// up with every shard that another node can supply. Beside the coordinator, also waits for the
// other hosts' nodes. Throws at the deadline. Only prints a notice if the coordinator is on another
// host and does not answer, because the hosts may start in any order.
void wait_for_data_nodes(const ClusterConfig& config, const fs::path& directory,
                         const std::optional<Server>& coordinator, const Options& options,
                         Clock::time_point deadline);

}  // namespace mppctl
