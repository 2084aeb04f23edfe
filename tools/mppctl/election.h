#pragma once

// Decides which of a coordinator and its standby may commit without the other.
//
// Every attachment of a standby has a random id. For each id, every data node and mirror durably
// votes for the first server that asks. Two majorities intersect, so at most one of the two servers
// wins. Only the winner changes votes, to itself: a server that is rebuilt from its partner copies
// the partner's vote, which must not give the loser a majority.

#include <string>

#include "mppctl/cluster_config.h"
#include "mppctl/process.h"

namespace mppctl {

// Returns if `candidate` has the majority; a tie goes to the vote of the first data
// node. Throws if its partner has the majority, or if neither has it by `deadline`. With
// `is_forced`, only collects the votes that it can get. A pair on one host needs no votes,
// since the lock of its cluster directory orders the commands.
void win_election(const ClusterConfig& config, const std::string& attachment_id,
                  const NodeConfig& candidate, bool is_forced, Clock::time_point deadline);

}  // namespace mppctl
