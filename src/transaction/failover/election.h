#pragma once

// The election in which the data nodes let either the coordinator or its standby continue alone.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace mpp {

enum class Candidate : uint8_t { kCoordinator, kStandby };

struct Voter {
  // The address of the node's engine.
  std::string host;
  uint16_t port = 0;
  // Identifies one run of the engine; 0 if the coordinator has not reached the node.
  uint64_t incarnation = 0;

  bool operator==(const Voter&) const = default;
};

struct ElectionRecord {
  // Random and non-zero.
  uint64_t id = 0;
  std::vector<Voter> voters;

  bool operator==(const ElectionRecord&) const = default;
};

// A point in the coordinator's history.
struct CommitProgress {
  static constexpr size_t kFixedFieldCount = 2;
  uint64_t next_gxid = 0;
  uint64_t wal_position = 0;

  bool operator==(const CommitProgress&) const = default;
};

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

// In ascending order, so that the minimum is the joint result of several elections.
// kWonAfterRestarts depends on restarted voters, which may have lost votes for the other candidate.
enum class ElectionResult : uint8_t { kLost, kUndecided, kWonAfterRestarts, kWon };

// A candidate wins with a majority of the listed incarnations, in which the first voter breaks a
// tie, or with the votes of all voters. A node that has restarted may have a disk from before its
// vote, and may vote again; it therefore counts only in a unanimous result.
// `replies` has an element for each voter of `record`. Without `may_win_tie`, a tie that the first
// voter breaks in favor of `candidate` is undecided.
ElectionResult count_votes(const ElectionRecord& record,
                           std::span<const std::optional<VoteReply>> replies, Candidate candidate,
                           bool may_win_tie);

}  // namespace mpp
