#include "transaction/failover/vote_file.h"

#include <algorithm>

#include "common/redundant_file.h"
#include "common/serialization.h"

namespace mpp {
namespace {

// A file of releases up to 0.2.1 starts with its vote count instead. They refuse this count.
constexpr std::string_view kFormatMarker = "\3\377\377\377";

std::vector<VoteRequest> read_votes(const std::filesystem::path& path) {
  using Votes = std::vector<VoteRequest>;
  const std::optional<std::string> content = read_redundant_file(path);
  if (!content) return {};
  if (content->starts_with(kFormatMarker))
    return deserialize<Votes>(content->substr(kFormatMarker.size()), sqlstate::kDataCorrupted);
  return deserialize<Votes>(*content, sqlstate::kDataCorrupted,
                            PositionalFormat<FirstFields<VoteRequest, 3>>());
}

}  // namespace

bool has_old_disk(const VoteRequest& request, CommitProgress known_progress) {
  const CommitProgress progress = request.disk_progress.value_or(known_progress);
  return progress.next_gxid < known_progress.next_gxid ||
         progress.wal_position < known_progress.wal_position;
}

// No vote is ever removed, because a server may return with an election record of any age.
Candidate cast_vote(const std::filesystem::path& path, const VoteRequest& request,
                    CommitProgress known_progress) {
  std::vector<VoteRequest> votes = read_votes(path);
  auto vote = std::ranges::find(votes, request.election_id, &VoteRequest::election_id);
  // An old disk may have the record of an election that its server has won since.
  if ((vote == votes.end() || vote->candidate == request.candidate) &&
      has_old_disk(request, known_progress)) {
    throw Error(sqlstate::kDataCorrupted, "the candidate's disk lacks acknowledged commits");
  }
  if (vote == votes.end()) vote = votes.insert(vote, request);
  // An earlier attempt may have failed after the rename, so an existing vote is flushed too.
  write_redundant_file(path, std::string(kFormatMarker) + serialize(votes));
  return vote->candidate;
}

}  // namespace mpp
