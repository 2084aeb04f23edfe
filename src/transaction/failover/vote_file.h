#pragma once

// The elections of release 0.3, which a data node serves during an upgrade of one server at a time.

#include <filesystem>

#include "transaction/failover/coordinator_state.h"

namespace mpp {

enum class Candidate : uint8_t { kCoordinator, kStandby };

struct VoteRequest {
  // 0 casts no vote. The reply is then a DiskCheckReply.
  uint64_t election_id = 0;
  Candidate candidate = Candidate::kCoordinator;
  // What the candidate's disk contains. Absent if the candidate has been in sync with its partner
  // since its start, which shows that the disk is not an old copy.
  std::optional<CommitProgress> disk_progress = std::nullopt;
  // Unless 0, asks for DiskCheckReply::further_nodes. Needs kFurtherNodesVersion.
  uint64_t known_node_count = 0;
};

struct VoteReply {
  // The first candidate that asked this node.
  Candidate candidate = Candidate::kCoordinator;
  uint64_t incarnation = 0;
  // The last of each that the node has seen.
  uint64_t epoch_id = 0;
  uint64_t commit_position = 0;
};

struct DiskCheckReply {
  bool is_requester_outdated = false;
  // Positions are comparable only if the requester has this epoch.
  uint64_t epoch_id = 0;
  // The other fields let the requester detect that the node's own disk may have lost a commit.
  uint64_t incarnation = 0;
  uint64_t cluster_id = 0;
  uint64_t node_index = 0;
  uint64_t vote_number = 0;
  // The entries of the node's configuration from VoteRequest::known_node_count on.
  std::vector<Voter> further_nodes = {};
};

// Returns whether the requester's disk lacks some of `known_progress`.
bool has_old_disk(const VoteRequest& request, CommitProgress known_progress);

// Returns a data node's vote in the election. If the file at `path` has none, durably adds a vote
// for the requesting candidate. Throws Error instead of giving or repeating a vote for a requester
// whose disk lacks some of `known_progress`, which the node has seen. Calls for one file must not
// overlap.
Candidate cast_vote(const std::filesystem::path& path, const VoteRequest& request,
                    CommitProgress known_progress = {});

}  // namespace mpp
