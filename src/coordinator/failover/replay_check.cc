#include "coordinator/failover/replay_check.h"

#include <algorithm>

#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/stale_disk_check.h"
#include "coordinator/cluster/shared/start_positions.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "access/transam.h"
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "replication/walreceiver.h"
}

namespace mpp {
namespace {

std::unique_ptr<CandidateClient> start_disk_requests(const ReplayedCluster& cluster,
                                                     CommitProgress disk_progress) {
  return start_requests(cluster.get_nodes(), {.disk_progress = disk_progress,
                                              .known_node_count = cluster.get_known_node_count()});
}

}  // namespace

CommitProgress read_replayed_progress() {
  const Gxid next_gxid = get_shared_state().replayed_next_gxid;
  const XLogRecPtr replay_end = GetXLogReplayRecPtr(nullptr);
  return {next_gxid != kInvalidGxid ? next_gxid : call_postgres([] {
            return ReadNextFullTransactionId().value;
          }),
          replay_end != InvalidXLogRecPtr || RecoveryInProgress() ? replay_end
                                                                  : GetFlushRecPtr(nullptr)};
}

CommitProgress read_start_progress() {
  if (RecoveryInProgress()) return read_replayed_progress();
  // The dispatcher writes the second of these files before it removes the first.
  const auto first_start = read_start_positions(StartKind::kFirstWithoutEpoch);
  return read_start_positions(StartKind::kFirstUnreplicated)
      .value_or(first_start.value_or(read_replayed_progress()));
}

std::optional<bool> ReplayCheck::evaluate_replies(const ElectionRecord& record) const {
  const auto replies = list_replies<DiskCheckReply>(*client);
  // The node may be silent in the next check, which may run in another process.
  if (cluster.has_final_objection(replies)) record_objection(disk_progress.wal_position);
  if (!cluster.has_accepting_quorum(replies)) return false;
  if (cluster.has_running_quorum(replies, record)) return true;
  if (has_recorded_objection(disk_progress.wal_position) ||
      !cluster.have_required_nodes_answered(replies))
    return false;
  return is_objection_period_over(replies) ? std::optional(true) : std::nullopt;
}

bool ReplayCheck::have_all_nodes_accepted(ReplayedCluster::Replies replies) const {
  if (cluster.has_final_objection(replies)) record_objection(disk_progress.wal_position);
  return !has_recorded_objection(disk_progress.wal_position) && !cluster.has_objection(replies) &&
         cluster.list_silent_nodes(replies).empty() && is_objection_period_over(replies);
}

std::optional<bool> ReplayCheck::poll_read_confirmation(const ElectionRecord& record) {
  // A read fails after mpp.peer_timeout, so a stopped node must delay it for less.
  constexpr std::chrono::milliseconds kReadObjectionPeriod{400};
  const auto replies = list_replies<DiskCheckReply>(*client);
  if (cluster.has_final_objection(replies)) record_objection(disk_progress.wal_position);
  if (cluster.has_objection(replies)) return false;
  if (cluster.has_running_quorum(replies, record)) return true;
  if (has_recorded_objection(disk_progress.wal_position)) return false;
  if (ask_further_nodes(replies) || !cluster.is_read_confirmed(replies, record) ||
      !is_objection_period_over(replies, kReadObjectionPeriod))
    return std::nullopt;
  return true;
}

bool ReplayCheck::ask_further_nodes(ReplayedCluster::Replies replies) {
  if (!cluster.add_further_nodes(replies)) return false;
  client = start_disk_requests(cluster, disk_progress);
  start_time = std::chrono::steady_clock::now();
  return true;
}

bool ReplayCheck::is_objection_period_over(ReplayedCluster::Replies replies,
                                           std::chrono::milliseconds period) const {
  return std::ranges::all_of(replies, [](const auto& reply) { return reply.has_value(); }) ||
         std::chrono::steady_clock::now() >= start_time + period;
}

std::optional<ReplayCheck> start_replay_check(CommitProgress disk_progress) {
  const CommitProgress progress = read_replayed_progress();
  std::optional<ReplayedCluster> cluster = ReplayedCluster::read_state();
  if (!cluster || read_replayed_progress() != progress) return std::nullopt;
  auto client = start_disk_requests(*cluster, disk_progress);
  return ReplayCheck{std::move(*cluster), disk_progress, std::move(client)};
}

bool correct_repeated_votes(std::optional<CommitProgress> disk_progress,
                            std::span<std::optional<VoteReply>> votes) {
  const XLogRecPtr wal_end = disk_progress ? disk_progress->wal_position
                                           : std::max(GetWalRcvFlushRecPtr(nullptr, nullptr),
                                                      GetXLogReplayRecPtr(nullptr));
  const std::optional<ReplayedCluster> cluster = ReplayedCluster::read_state();
  bool has_all_epochs = true;
  for (std::optional<VoteReply>& vote : votes) {
    if (!vote || vote->candidate != Candidate::kStandby) continue;
    if (vote->commit_position > wal_end) {
      vote->candidate = Candidate::kCoordinator;
    } else if (cluster && !cluster->has_epoch(vote->epoch_id)) {
      vote.reset();
      has_all_epochs = false;
    }
  }
  return has_all_epochs;
}

}  // namespace mpp
