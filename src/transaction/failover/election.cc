#include "transaction/failover/election.h"

#include "transaction/quorum.h"

namespace mpp {
namespace {

// Never returns kLost.
ElectionResult count_own_votes(const ElectionRecord& record,
                               std::span<const std::optional<VoteReply>> replies,
                               Candidate candidate, bool may_win_tie) {
  size_t vote_count = 0;
  // The votes of the incarnations that `record` lists.
  size_t listed_vote_count = 0;
  bool wins_tie = false;
  for (size_t index = 0; index < record.voters.size(); ++index) {
    const std::optional<VoteReply>& reply = replies[index];
    if (!reply || reply->candidate != candidate) continue;
    ++vote_count;
    if (reply->incarnation != record.voters[index].incarnation) continue;
    ++listed_vote_count;
    wins_tie |= index == 0 && may_win_tie;
  }
  if (has_election_quorum(listed_vote_count, record.voters.size(), wins_tie))
    return ElectionResult::kWon;
  return vote_count > 0 && vote_count == record.voters.size() ? ElectionResult::kWonAfterRestarts
                                                              : ElectionResult::kUndecided;
}

}  // namespace

ElectionResult count_votes(const ElectionRecord& record,
                           std::span<const std::optional<VoteReply>> replies, Candidate candidate,
                           bool may_win_tie) {
  for (const Candidate winner : {Candidate::kCoordinator, Candidate::kStandby}) {
    const ElectionResult result =
        count_own_votes(record, replies, winner, may_win_tie || winner != candidate);
    if (result != ElectionResult::kUndecided)
      return winner == candidate ? result : ElectionResult::kLost;
  }
  return ElectionResult::kUndecided;
}

}  // namespace mpp
