#pragma once

#include <filesystem>

#include "transaction/failover/election.h"

namespace mpp {

// Returns whether the requester's disk lacks some of `known_progress`.
bool has_old_disk(const VoteRequest& request, CommitProgress known_progress);

// Returns a data node's vote in the election. If the file at `path` has none, durably adds a vote
// for the requesting candidate. Throws Error instead of giving or repeating a vote for a requester
// whose disk lacks some of `known_progress`, which the node has seen. Calls for one file must not
// overlap.
Candidate cast_vote(const std::filesystem::path& path, const VoteRequest& request,
                    CommitProgress known_progress = {});

}  // namespace mpp
