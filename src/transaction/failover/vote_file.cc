#include "transaction/failover/vote_file.h"

#include <algorithm>

#include "common/serialization.h"
#include "common/small_file.h"

namespace mpp {

bool has_old_disk(const VoteRequest& request, CommitProgress known_progress) {
  const CommitProgress progress = request.disk_progress.value_or(known_progress);
  return progress.next_gxid < known_progress.next_gxid ||
         progress.wal_position < known_progress.wal_position;
}

// No vote is ever removed, because a server may return with an election record of any age.
Candidate cast_vote(const std::filesystem::path& path, const VoteRequest& request,
                    CommitProgress known_progress) {
  std::vector<VoteRequest> votes;
  if (const auto content = read_small_file(path)) votes = deserialize<decltype(votes)>(*content);
  auto vote = std::ranges::find(votes, request.election_id, &VoteRequest::election_id);
  // An old disk may have the record of an election that its server has won since.
  if ((vote == votes.end() || vote->candidate == request.candidate) &&
      has_old_disk(request, known_progress)) {
    throw Error(sqlstate::kDataCorrupted, "the candidate's disk lacks acknowledged commits");
  }
  if (vote == votes.end()) vote = votes.insert(vote, request);
  // An earlier attempt may have failed after the rename, so an existing vote is flushed too.
  write_small_file(path, serialize(votes));
  return vote->candidate;
}

}  // namespace mpp
