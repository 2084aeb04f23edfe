#include "coordinator/failover/missed_election_check.h"

#include <fmt/ranges.h>

#include <utility>

#include "common/default_timeouts.h"
#include "common/log.h"

namespace mpp {
namespace {

// A promoted standby begins an epoch, so a coordinator need not compare positions.
constexpr CommitProgress kUnlimitedProgress{INT64_MAX, INT64_MAX};

}  // namespace

bool MissedElectionCheck::poll_acceptance(std::optional<CommitProgress> disk_progress) {
  is_polled_ = true;
  const CommitProgress progress = disk_progress.value_or(kUnlimitedProgress);
  if (!check_ || check_->disk_progress != progress) check_ = start_replay_check(progress);
  if (!check_) return false;
  const auto replies = list_replies<DiskCheckReply>(*check_->client);
  if (check_->ask_further_nodes(replies)) return false;
  if (check_->have_all_nodes_accepted(replies)) return true;
  // The operator may have corrected the list of required nodes meanwhile.
  if (std::chrono::steady_clock::now() >= check_->start_time + get_peer_timeout() + kVoteTimeout) {
    log_missing_nodes(replies);
    check_.reset();
  }
  return false;
}

void MissedElectionCheck::end_tick() {
  if (std::exchange(is_polled_, false)) return;
  check_.reset();
  logged_nodes_.clear();
}

void MissedElectionCheck::log_missing_nodes(ReplayedCluster::Replies replies) {
  std::vector<std::string> addresses;
  for (const Voter& node : check_->cluster.list_silent_nodes(replies))
    addresses.push_back(fmt::format("{}:{}", node.host, node.port));
  const std::string nodes = fmt::to_string(fmt::join(addresses, ", "));
  if (std::exchange(logged_nodes_, nodes) == nodes || nodes.empty()) return;
  write_log(fmt::format(
      "most voters have restarted, so the election also awaits the data nodes at {}", nodes));
}

}  // namespace mpp
