#pragma once

// Asks data nodes for their votes, or for their check of a disk.

#include <memory>
#include <optional>
#include <vector>

#include "common/serialization.h"
#include "network/candidate_client.h"
#include "transaction/failover/election.h"

namespace mpp {

std::unique_ptr<CandidateClient> start_requests(const std::vector<Voter>& voters,
                                                const VoteRequest& request);

// By voter; nullopt for one that has not answered yet.
template <typename Reply>
std::vector<std::optional<Reply>> list_replies(CandidateClient& client) {
  std::vector<std::optional<Reply>> replies;
  for (const std::optional<std::string>& reply : client.get_replies()) {
    replies.push_back(reply ? std::optional(deserialize<Reply>(*reply)) : std::nullopt);
  }
  return replies;
}

}  // namespace mpp
