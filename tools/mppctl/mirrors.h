#pragma once

// Brings the servers of this machine into the roles that the coordinator has recorded for their
// pairs. Only the coordinator decides who is a primary, so no step here can lose a commit.

#include <optional>
#include <string>
#include <vector>

#include "mppctl/server.h"

namespace mppctl {

// A row of mpp.nodes.
struct PairStatus {
  std::string primary_name;
  std::string state;
  std::string last_error;
  bool is_synchronized = false;
  // Of the coordinator that answered, as 8 hexadecimal digits.
  std::string timeline;
};

// By data node index. Empty if the cluster has no mirrors or the coordinator does not answer.
std::vector<PairStatus> fetch_pair_statuses(const ClusterConfig& config);

// Returns whether the stopped server must be left to join_pair(), because it has no data directory
// that it could be started with.
bool needs_partner(const ClusterConfig& config, const Server& server,
                   const std::vector<PairStatus>& pairs);

// Returns when the server is its pair's primary and up, or its synchronized mirror. Copies the
// primary if the server cannot follow it otherwise. Without the coordinator, it only creates a
// missing data directory. The deadline is extended while data is being transferred.
void join_pair(const ClusterConfig& config, const Server& server, LaunchContext context);

// If the server is a primary in place of its partner, hands that role back and becomes the mirror.
void restore_preferred_role(const ClusterConfig& config, const Server& server,
                            const LaunchContext& context);

}  // namespace mppctl
