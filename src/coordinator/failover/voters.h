#pragma once

#include "transaction/failover/election.h"

namespace mpp {

// Returns the voters for a new election record: the data nodes that are up, so that lost nodes do
// not count against a majority, or all data nodes if too few are up for an automatic election.
std::vector<Voter> list_voters();
// Returns whether the dispatcher has tried to reach each node since the server's start.
bool are_voters_known();
// See PartnerStatus::lost_majority. A stalled dispatcher has lost all nodes, whatever their states.
std::vector<Voter> list_lost_majority(bool is_dispatcher_stalled);

}  // namespace mpp
