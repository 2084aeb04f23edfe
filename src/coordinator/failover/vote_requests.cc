#include "coordinator/failover/vote_requests.h"

#include "common/default_timeouts.h"
#include "postgres/settings.h"

namespace mpp {

std::unique_ptr<CandidateClient> start_requests(const std::vector<Voter>& voters,
                                                const VoteRequest& request) {
  MeshOptions options = load_mesh_options();
  options.peer_timeout = kVoteTimeout;
  options.data_nodes.clear();
  for (const Voter& voter : voters) {
    options.data_nodes.push_back({.host = voter.host, .port = voter.port});
  }
  return std::make_unique<CandidateClient>(std::move(options), serialize(request));
}

}  // namespace mpp
