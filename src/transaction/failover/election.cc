#include "transaction/failover/election.h"

namespace mpp {
namespace {

bool has_won(const ElectionRecord& record, std::span<const std::optional<VoteReply>> replies,
             Candidate candidate, bool may_win_tie) {
  size_t vote_count = 0;
  // A first voter that breaks ties weighs 3 and each other one 2, so the total weight is odd.
  size_t weight = 0;
  for (size_t index = 0; index < record.voters.size(); ++index) {
    const std::optional<VoteReply>& reply = replies[index];
    if (!reply || reply->candidate != candidate) continue;
    ++vote_count;
    if (reply->incarnation == record.voters[index].incarnation)
      weight += index == 0 && may_win_tie ? 3 : 2;
  }
  return weight > record.voters.size() || (vote_count > 0 && vote_count == record.voters.size());
}

}  // namespace

ElectionResult count_votes(const ElectionRecord& record,
                           std::span<const std::optional<VoteReply>> replies, Candidate candidate,
                           bool may_win_tie) {
  for (const Candidate winner : {Candidate::kCoordinator, Candidate::kStandby}) {
    if (!has_won(record, replies, winner, may_win_tie || winner != candidate)) continue;
    return winner == candidate ? ElectionResult::kWon : ElectionResult::kLost;
  }
  return ElectionResult::kUndecided;
}

}  // namespace mpp
