#include "mppctl/election.h"

#include <algorithm>

#include "mppctl/connection.h"

namespace mppctl {
namespace {

// A silent server delays each round by this much.
constexpr int kConnectTimeoutSeconds = 2;
constexpr std::chrono::seconds kElectionTimeout{30};
// "mppelect" in ASCII.
constexpr int64_t kAdvisoryLockKey = 0x6d7070656c656374;

struct Voter {
  const NodeConfig* node = nullptr;
  int weight = 0;
  // The name that it has voted for; empty while unknown.
  std::string vote;
  std::string last_error;
};

// The vote is a line of postgresql.auto.conf, which a mirror can write too and which needs no WAL.
std::string request_vote(const ClusterConfig& config, const NodeConfig& node,
                         const std::string& attachment_id, const std::string& candidate_name,
                         bool has_won) {
  Connection connection = connect_to_node(config, node, kConnectTimeoutSeconds);
  connection.fetch_value(
      fmt::format("SET lock_timeout = '1s'; SELECT pg_advisory_lock({})", kAdvisoryLockKey));
  const std::string setting = "mppctl.vote_" + attachment_id;
  const auto vote = connection.fetch_bytes(
      "SELECT max(setting) FROM pg_file_settings WHERE name = $1", {setting});
  if (vote && !has_won) return *vote;
  // Node names and attachment ids have been validated, and need no escaping.
  connection.execute_statement(
      fmt::format("ALTER SYSTEM SET {} = '{}'", setting, candidate_name).c_str());
  return candidate_name;
}

}  // namespace

void win_election(const ClusterConfig& config, const std::string& attachment_id,
                  const NodeConfig& candidate, bool is_forced, Clock::time_point deadline) {
  if (config.find_partner(candidate)->host == candidate.host) return;
  const std::string& candidate_name = candidate.name;
  if (attachment_id.empty() ||
      attachment_id.find_first_not_of("0123456789abcdef") != std::string::npos) {
    if (is_forced) return;
    throw_error("the attachment id \"{}\" of node \"{}\" is not hexadecimal", attachment_id,
                candidate_name);
  }
  std::vector<Voter> voters;
  for (const NodeConfig& node : config.nodes) {
    // The total weight is odd, so there is no tie.
    if (!node.is_coordinator()) voters.push_back({&node, voters.empty() ? 3 : 2});
  }
  const auto has_majority = [&](bool is_for_candidate) {
    size_t weight = 0;
    for (const Voter& voter : voters) {
      if (!voter.vote.empty() && (voter.vote == candidate_name) == is_for_candidate) {
        weight += voter.weight;
      }
    }
    return weight > voters.size();
  };
  const auto request_votes = [&](bool has_won) {
    run_in_parallel(voters.size(), [&](size_t index) {
      Voter& voter = voters[index];
      if (has_won ? voter.vote.empty() || voter.vote == candidate_name : !voter.vote.empty())
        return;
      try {
        voter.vote = request_vote(config, *voter.node, attachment_id, candidate_name, has_won);
      } catch (const std::runtime_error& error) {
        voter.last_error = error.what();
      }
    });
  };
  const auto run_round = [&] {
    request_votes(false);
    return is_forced || has_majority(true) || has_majority(false);
  };
  wait_until(run_round, std::min(deadline, Clock::now() + kElectionTimeout));
  if (has_majority(true)) return request_votes(true);
  if (is_forced) return;
  if (has_majority(false)) {
    const auto voter = std::ranges::find_if(voters, [&](const Voter& other) {
      return !other.vote.empty() && other.vote != candidate_name;
    });
    throw_error(
        "the data nodes have chosen node \"{0}\" to commit alone, so node \"{1}\" is not attached "
        "and lacks commits; "
        "\"mppctl attach-standby --node {1}\" makes it the standby",
        voter->vote, candidate_name);
  }
  const auto silent = std::ranges::find(voters, "", &Voter::vote);
  throw_error(
      "node \"{}\" has the votes of only {} of the {} data nodes and mirrors: {}\n"
      "Start or reconnect them. If its partner is certain to stay down, and neither promote nor "
      "detach-standby was run there, use --force.",
      candidate_name, std::ranges::count(voters, candidate_name, &Voter::vote), voters.size(),
      silent->last_error);
}

}  // namespace mppctl
