// The background worker that runs the succession state machine on a coordinator or a standby.

#include "coordinator/failover/failover_worker.h"

#include <csignal>
#include <map>

#include "common/backup_and_standby.h"
#include "common/default_timeouts.h"
#include "common/fault_point.h"
#include "common/log.h"
#include "coordinator/cluster/dispatcher/hang_watchdog.h"
#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/stale_disk_check.h"
#include "coordinator/cluster/shared/standby.h"
#include "coordinator/failover/apply_delay.h"
#include "coordinator/failover/client_redirection.h"
#include "coordinator/failover/dispatcher_monitor.h"
#include "coordinator/failover/missed_election_check.h"
#include "coordinator/failover/partner_link.h"
#include "coordinator/failover/promotion.h"
#include "coordinator/failover/read_confirmation.h"
#include "coordinator/failover/replay_check.h"
#include "coordinator/failover/result_gate.h"
#include "coordinator/failover/shared_status.h"
#include "coordinator/failover/standby_file_check.h"
#include "coordinator/failover/standby_limits.h"
#include "coordinator/failover/stream_gate.h"
#include "coordinator/failover/succession_state.h"
#include "coordinator/failover/vote_requests.h"
#include "coordinator/failover/voters.h"
#include "coordinator/failover/wal_disk_monitor.h"
#include "coordinator/failover/wal_replication.h"
#include "datanode/worker.h"
#include "postgres/settings.h"
#include "transaction/quorum.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "postmaster/bgworker.h"
#include "postmaster/interrupt.h"
#include "replication/walreceiver.h"
#include "storage/ipc.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kTickInterval{50};

int detachment_delay_ms;
int promotion_delay_ms;
char* standby_address;

int convert_to_ticks(int milliseconds) {
  return static_cast<int>((milliseconds + kTickInterval.count() - 1) / kTickInterval.count());
}

// In a libpq connection string, a later parameter overrides an earlier one.
std::string make_partner_connection_string(CoordinatorRole role) {
  // With an error in a configuration file, the reload has no effect.
  static std::string cleared_address;
  if (*standby_address == '\0') {
    cleared_address.clear();
  } else if (cleared_address != standby_address &&
             (role == CoordinatorRole::kStandby ||
              std::string_view(PrimaryConnInfo).starts_with(fmt::format("{} ", standby_address)))) {
    cleared_address = standby_address;
    alter_system_setting(kStandbyAddressSetting, "");
  }
  if (cleared_address == standby_address) return PrimaryConnInfo;
  return fmt::format("{} {}", PrimaryConnInfo, standby_address);
}

bool is_history_confirmed() { return get_history_state() == HistoryState::kConfirmed; }

// Such a standby may have a disk from before its promotion. A starting dispatcher needs its flush
// before it can ask the data nodes.
bool is_standby_suspect() {
  return !is_standby_accepted() && is_history_confirmed() &&
         get_shared_state().dispatcher_process_number >= 0;
}

// The promotion would end pg_wal_replay_pause(), but its election needs the replay first.
void resume_replay() {
  if (GetRecoveryPauseState() != RECOVERY_NOT_PAUSED && !is_replay_blocked())
    SetRecoveryPause(false);
}

// An old disk may not know the partner as its standby, and the nodes refuse its connections.
bool is_successor(const std::optional<PartnerStatus>& partner, const PartnerStatus& own_status) {
  return partner && partner->state.role != CoordinatorRole::kStandby &&
         partner->history_state == HistoryState::kConfirmed &&
         own_status.history_state != HistoryState::kConfirmed &&
         partner->timeline > own_status.timeline;
}

// An election does not confirm a disk by itself: its voters may be older than the nodes that know a
// commit, and a standby's positions may come from the WAL of an old disk.
void note_role_change(const CoordinatorState& previous_state, OperatorCommand command) {
  const bool had_partner = previous_state.role == CoordinatorRole::kStandby ||
                           previous_state.role == CoordinatorRole::kPrimary;
  if (had_partner && command == OperatorCommand::kForceAlone) confirm_history();
}

class CoordinatorFailoverWorker final : CoordinatorFailoverEnvironment {
 public:
  // Returns false if the server is being stopped.
  bool run_tick() {
    CoordinatorFailoverObservation observation = link_.take_observation();
    observation.is_in_recovery = RecoveryInProgress();
    // A standby that could not serve must not replace its coordinator, even by force.
    if (failover_.get_status().state.role == CoordinatorRole::kStandby)
      file_check_.run_tick(observation.partner && is_history_confirmed());
    if (!file_check_.has_damage()) observation.command = get_submitted_command();
    observation.is_partner_isolated = probe_lost_majority(observation);
    observation.has_followed_old_disk =
        observation.partner && observation.partner->history_state == HistoryState::kOutdated &&
        observation.partner->stream_token == get_stream_token();
    if (!observation.is_in_recovery) {
      if (!check_standby_stream(observation.partner)) {
        write_log("this coordinator's disk is an old copy: its standby has replayed other WAL");
        stop_superseded_coordinator();
        return false;
      }
      observation.is_replication_stalled = monitor_.is_replication_stalled();
      // A standby that an old disk has attached would prove nothing about that disk.
      observation.is_replica_current = monitor_.is_replica_current() && is_history_confirmed();
      // Only a unanimous vote could win a record without the nodes' incarnations.
      const std::vector<ElectionRecord> records = failover_.get_status().state.records;
      observation.voters =
          records.empty() || are_voters_known() ? list_voters() : records.back().voters;
      // Unlike the standby's flush, a new record is not needed while the dispatcher restarts.
      observation.is_standby_suspect =
          !records.empty() && !is_standby_accepted() && is_history_confirmed();
    }
    const uint64_t wal_position =
        observation.is_in_recovery ? GetXLogReplayRecPtr(nullptr) : GetFlushRecPtr(nullptr);
    update_disk_progress(observation, wal_position);
    observation.is_disk_confirmed = is_history_confirmed();
    confirm_reads_with_nodes(observation.is_in_recovery);
    previous_elections_ = std::exchange(elections_, {});
    // PostgreSQL would exit at the promotion of a blocked standby.
    const bool is_blocked =
        file_check_.has_damage() || (observation.is_in_recovery && is_replay_blocked());
    const bool may_promote =
        !is_blocked && !(observation.is_in_recovery && is_postmaster_stopping());
    const CoordinatorFailoverDelays delays{convert_to_ticks(detachment_delay_ms),
                                           may_promote ? convert_to_ticks(promotion_delay_ms) : 0};
    const CoordinatorState previous_state = failover_.get_status().state;
    failover_.run_tick(observation, delays);
    missed_election_check_.end_tick();
    log_blocked_promotion(delays);
    if (needs_replay_ && observation.is_in_recovery && !is_blocked)
      terminate_conflicting_sessions();
    set_apply_delay_suspension(std::exchange(needs_replay_, false));
    if (const auto& partner = observation.partner) {
      const std::vector<ElectionRecord>& records = partner->state.records;
      partner_election_id_ = records.empty() || partner->is_replay_blocked ? 0 : records.back().id;
    }
    PartnerStatus status = failover_.get_status();
    const CoordinatorRole role = status.state.role;
    if (role != previous_state.role) note_role_change(previous_state, observation.command);
    // The standby discards its record when the status has none.
    if (role == CoordinatorRole::kPrimary && check_standby_release(observation.partner))
      status.state.records.clear();
    status.wal_position = wal_position;
    if (role == CoordinatorRole::kPrimary)
      status.lost_majority = list_lost_majority(dispatcher_monitor_.check_stall(kTickInterval));
    status.is_disk_hanging =
        !observation.is_in_recovery && disk_monitor_.check_hang(wal_position, kTickInterval);
    status.history_state = get_history_state();
    status.timeline = observation.is_in_recovery ? 0 : GetWALInsertionTimeLine();
    status.stream_token = role == CoordinatorRole::kStandby ? get_stream_token() : streaming_token_;
    set_standby_state(must_commits_wait(role), observation.is_partner_shut_down);
    if (role == CoordinatorRole::kPrimary && !is_standby_too_old_ &&
        get_control_state().published_map.get_version() != 0 &&
        get_cluster_version() >= kAcceptedStandbyVersion)
      status.accepted_standby_token = get_accepted_standby_token();
    status.is_replay_blocked = is_blocked;
    status.max_cluster_version = get_supported_versions().max;
    get_control_state().standby_max_version =
        role == CoordinatorRole::kAlone && !status.state.is_attachment_enabled
            ? UINT32_MAX
            : observation.partner.value_or(PartnerStatus()).max_cluster_version;
    // After pg_promote(), a standby without an election record can never commit.
    const bool may_be_superseded = failover_.may_be_superseded(delays) ||
                                   status.history_state == HistoryState::kOutdated ||
                                   (role == CoordinatorRole::kStandby &&
                                    !observation.is_in_recovery && status.state.records.empty());
    // From here on, a standby that has won confirms no more reads.
    publish_status(
        {status, failover_.has_lost_election(), partner_election_id_, may_be_superseded});
    if (!std::exchange(may_be_superseded_, may_be_superseded) && may_be_superseded) {
      write_log("terminating the clients' sessions, because the partner may be the coordinator");
      terminate_client_sessions();
    }
    apply_state(status.state, observation.is_in_recovery);
    if (failover_.is_superseded()) {
      stop_superseded_coordinator();
      return false;
    }
    // Clients look for the server that is not in recovery, so the loser must not accept them.
    if ((failover_.has_lost_election() || is_successor(observation.partner, status)) &&
        !observation.is_in_recovery && observation.command == OperatorCommand::kNone) {
      write_log("stopping this coordinator, because the data nodes have elected its partner");
      kill(PostmasterPid, SIGQUIT);
      return false;
    }
    return true;
  }

 private:
  void log_blocked_promotion(CoordinatorFailoverDelays delays) {
    const std::string_view reason = failover_.describe_blocked_promotion(delays);
    if (std::exchange(logged_reason_, reason) != reason && !reason.empty())
      write_log(fmt::format("this standby does not replace its coordinator, because {}", reason));
  }

  // Returns whether the standby last ran a release that could not serve after its promotion.
  bool check_standby_release(const std::optional<PartnerStatus>& partner) {
    if (!partner || get_control_state().published_map.get_version() == 0)
      return is_standby_too_old_;
    const bool was_too_old =
        std::exchange(is_standby_too_old_, partner->max_cluster_version < get_cluster_version());
    if (is_standby_too_old_ && !was_too_old) {
      write_log(
          fmt::format("the standby cannot be promoted until it is upgraded: it supports at most "
                      "cluster version {}, but version {} is active",
                      partner->max_cluster_version, get_cluster_version()));
    }
    return is_standby_too_old_;
  }

  // Returns whether most nodes that the partner last reported as lost have answered this server. A
  // restarted partner needs more nodes than a standby whose disk is confirmed, so it suffices then
  // that enough voters for an election have answered.
  bool probe_lost_majority(const CoordinatorFailoverObservation& observation) {
    const std::optional<PartnerStatus>& partner = observation.partner;
    if (!observation.is_in_recovery) {
      probe_.reset();
    } else if (partner) {
      const std::vector<ElectionRecord> records = failover_.get_status().state.records;
      is_probing_voters_ = partner->history_state == HistoryState::kUnconfirmed &&
                           !partner->lost_majority.empty() && is_history_confirmed() &&
                           !records.empty();
      const std::vector<Voter>& nodes =
          is_probing_voters_ ? records.back().voters : partner->lost_majority;
      if (std::exchange(probed_nodes_, nodes) != nodes)
        probe_ = nodes.empty() ? nullptr : start_requests(nodes, {});
    }
    if (!probe_) return false;
    const std::vector<std::optional<std::string>> replies = probe_->get_replies();
    const size_t silent_count = std::ranges::count(replies, std::optional<std::string>());
    const bool is_tie_won = is_probing_voters_ && replies.front().has_value();
    return has_election_quorum(replies.size() - silent_count, replies.size(), is_tie_won);
  }

  // While its coordinator is silent, a standby is current if most nodes with replicas know no later
  // commit. A majority of the voters need not include any node that stores commits.
  void confirm_reads_with_nodes(bool is_in_recovery) {
    const std::vector<ElectionRecord> records = failover_.get_status().state.records;
    if (!is_in_recovery || records.empty() || file_check_.has_damage() ||
        !is_commit_position_requested()) {
      read_check_.reset();
    } else if (read_check_) {
      const std::optional<bool> is_confirmed = read_check_->poll_read_confirmation(records.back());
      if (is_confirmed.value_or(false)) report_no_later_commit(read_round_number_);
      if (is_confirmed.has_value()) read_check_.reset();
    } else if (!is_commit_position_recent()) {
      read_round_number_ = begin_confirmation_round({});
      read_check_ = start_replay_check(read_replayed_progress());
    }
  }

  // A promotion cannot be undone, and a majority of the voters need not include any node that
  // stores commits. Returns whether the nodes that do have accepted this standby's unconfirmed
  // disk. A coordinator's old disk must not detach the standby, so it needs the witnesses.
  bool poll_disk_acceptance(CommitProgress disk_progress, const ElectionRecord& record,
                            bool is_standby) {
    if (!promotion_check_) promotion_check_ = start_replay_check(disk_progress);
    if (!promotion_check_) return false;
    const std::optional<bool> result = promotion_check_->evaluate_replies(record);
    const bool is_accepted =
        result.value_or(false) ||
        (!is_standby && promotion_check_->cluster.have_witnesses_accepted(
                            list_replies<DiskCheckReply>(*promotion_check_->client)));
    if (is_accepted ||
        (result.has_value() && ++promotion_check_tick_count_ * kTickInterval > 2 * kVoteTimeout)) {
      promotion_check_.reset();
      promotion_check_tick_count_ = 0;
    }
    return is_accepted;
  }

  // Returns whether a voter has reported a commit that this server's disk lacks.
  bool is_disk_rejected(const CoordinatorState& state) {
    if (!disk_check_) {
      disk_check_ =
          start_requests(state.records.empty() ? list_voters() : state.records.back().voters,
                         {.disk_progress = disk_progress_});
    }
    return std::ranges::any_of(list_replies<DiskCheckReply>(*disk_check_), [](const auto& reply) {
      return reply && reply->is_requester_outdated;
    });
  }

  // Returns false if this coordinator's disk is an old copy, and its standby has other WAL.
  bool check_standby_stream(const std::optional<PartnerStatus>& partner) {
    const CoordinatorState state = failover_.get_status().state;
    if (partner && partner->state.role == CoordinatorRole::kStandby) {
      standby_token_ = partner->state.own_name == state.standby_name ? partner->stream_token : 0;
      if (standby_token_ != 0) terminate_other_streams(standby_token_);
    }
    const bool is_attached = state.role == CoordinatorRole::kPrimary;
    // The standby may be the one that has followed an old disk, so the data nodes decide.
    if (!is_attached || !has_standby_diverged(standby_token_) || is_history_confirmed()) {
      disk_check_.reset();
    } else if (is_disk_rejected(state)) {
      return false;
    }
    const std::optional<uint64_t> standby_position =
        select_confirming_stream(is_standby_suspect() ? 0 : standby_token_);
    streaming_token_ = standby_position ? standby_token_ : 0;
    has_compared_wal_ |= standby_position.has_value();
    monitor_.take_sample(standby_position.value_or(0));
    return true;
  }

  void update_disk_progress(const CoordinatorFailoverObservation& observation,
                            uint64_t wal_position) {
    const std::optional<PartnerStatus>& partner = observation.partner;
    std::optional<CommitProgress> progress = disk_progress_;
    if (observation.is_in_recovery) {
      if (partner && partner->history_state == HistoryState::kConfirmed &&
          partner->state.standby_name == failover_.get_status().state.own_name &&
          !first_partner_position_) {
        first_partner_position_ = partner->wal_position;
      }
      progress = read_replayed_progress();
      if (first_partner_position_ && wal_position >= *first_partner_position_) {
        progress.reset();
        confirm_history();
      }
    } else if (get_shared_state().durable_gxid != kInvalidGxid) {
      // The nodes learn positions of this run only after the standby has confirmed an id.
      progress.reset();
    }
    if (std::exchange(disk_progress_, progress) == progress) return;
    elections_.clear();
    promotion_check_.reset();
    is_disk_accepted_ = false;
  }

  void apply_state(const CoordinatorState& state, bool is_in_recovery) {
    constexpr const char* kRoleDescriptions[] = {
        "commits without a standby", "is attaching its standby", "has an attached standby",
        "is a standby", "is being promoted"};
    if (std::exchange(logged_role_, state.role) != state.role) {
      write_log(
          fmt::format("this coordinator {}", kRoleDescriptions[static_cast<int>(state.role)]));
    }
    // A standby confirms no read before its WAL has been compared with this server's.
    link_.set_partner(make_partner_connection_string(state.role),
                      has_compared_wal_ ? state.standby_name : "", state.own_name);
    set_standby_requirement(must_commits_wait(state.role));
    if (state.role != CoordinatorRole::kPromoting) return;
    std::filesystem::remove(kAttachedFileName);
    if (!is_in_recovery) return;
    terminate_conflicting_sessions();
    // PostgreSQL first replays all the WAL that it has received.
    if (!std::exchange(has_requested_promotion_, true)) {
      get_control_state().is_newly_promoted = true;
      request_promotion();
    }
    // Otherwise the startup process sleeps for wal_retrieve_retry_interval before it notices.
    call_postgres(WakeupRecovery);
  }

  void store_state(const CoordinatorState& state) override {
    write_coordinator_state(".", state);
    hit_fault_point("succession_after_store");
  }

  uint64_t generate_election_id() override { return generate_random_id(); }

  std::vector<std::optional<VoteReply>> collect_votes(const ElectionRecord& record,
                                                      Candidate candidate) override {
    if (file_check_.has_damage())
      return std::vector<std::optional<VoteReply>>(record.voters.size());
    elections_.insert(previous_elections_.extract(record.id));
    std::unique_ptr<CandidateClient>& client = elections_[record.id];
    // After pg_promote(), a standby is no longer in recovery.
    const bool is_standby = failover_.get_status().state.role == CoordinatorRole::kStandby;
    std::optional<CommitProgress> progress = disk_progress_;
    if ((is_standby || !is_history_confirmed()) && disk_progress_ && !is_disk_accepted_) {
      is_disk_accepted_ = poll_disk_acceptance(*disk_progress_, record, is_standby);
      if (is_disk_accepted_) {
        client.reset();
      } else {
        // An empty disk gets no vote, but learns those for the coordinator.
        progress = CommitProgress{};
      }
    }
    if (!client) client = start_requests(record.voters, {record.id, candidate, progress});
    auto votes = list_replies<VoteReply>(*client);
    if (!is_standby) return votes;
    const bool has_all_epochs = correct_repeated_votes(disk_progress_, votes);
    needs_replay_ = !has_all_epochs || disk_progress_;
    if (!has_all_epochs) resume_replay();
    return votes;
  }

  bool poll_node_acceptance(Candidate candidate) override {
    if (candidate == Candidate::kCoordinator)
      return missed_election_check_.poll_acceptance(std::nullopt);
    needs_replay_ = true;
    resume_replay();
    return missed_election_check_.poll_acceptance(
        disk_progress_.value_or(read_replayed_progress()));
  }

  bool has_standby_all_commits() override {
    return is_history_confirmed() && monitor_.has_standby_all_commits();
  }

  CoordinatorFailover failover_{*this, load_succession_state()};
  ReplicationMonitor monitor_;
  WalDiskMonitor disk_monitor_;
  DispatcherMonitor dispatcher_monitor_;
  StandbyFileCheck file_check_;
  MissedElectionCheck missed_election_check_;
  PartnerLink link_;
  // A standby has no dispatcher. After a promotion, either watchdog may close a connection.
  std::unique_ptr<HangWatchdogThread> hang_watchdog_ =
      RecoveryInProgress() ? std::make_unique<HangWatchdogThread>() : nullptr;
  // By election id. The requests of an election end once a tick has not counted its votes.
  std::map<uint64_t, std::unique_ptr<CandidateClient>> elections_;
  std::map<uint64_t, std::unique_ptr<CandidateClient>> previous_elections_;
  std::vector<Voter> probed_nodes_;
  bool is_probing_voters_ = false;
  std::unique_ptr<CandidateClient> probe_;
  std::unique_ptr<CandidateClient> disk_check_;
  std::optional<ReplayCheck> read_check_;
  uint64_t read_round_number_ = 0;
  std::optional<ReplayCheck> promotion_check_;
  int promotion_check_tick_count_ = 0;
  bool is_disk_accepted_ = false;
  // Whether the election of this tick depends on how much WAL has been replayed.
  bool needs_replay_ = false;
  std::optional<CommitProgress> disk_progress_ = read_start_progress();
  std::optional<uint64_t> first_partner_position_;
  // The token that this coordinator's standby last reported, or 0.
  uint64_t standby_token_ = 0;
  // The same while that standby streams.
  uint64_t streaming_token_ = 0;
  bool has_compared_wal_ = false;
  bool is_standby_too_old_ = false;
  uint64_t partner_election_id_ = 0;
  std::optional<CoordinatorRole> logged_role_;
  std::string_view logged_reason_;
  bool has_requested_promotion_ = false;
  bool may_be_superseded_ = false;
};

void run_worker() {
  // The threads must end before the process detaches the shared memory.
  static CoordinatorFailoverWorker* worker;
  before_shmem_exit([](int, Datum) { delete worker; }, 0);
  if (!RecoveryInProgress()) set_recovered_position(GetFlushRecPtr(nullptr));
  worker = new CoordinatorFailoverWorker;
  for (; !ShutdownRequestPending; wait_for_event(kTickInterval)) {
    // A paused postmaster would not end the sessions.
    if (!worker->run_tick()) return terminate_client_sessions();
  }
}

}  // namespace

void initialize_coordinator_failover() {
  DefineCustomIntVariable(
      "mpp.detachment_delay", "Silence of the standby after which the coordinator detaches it.",
      "0 disables automatic detachment.", &detachment_delay_ms, kDefaultDetachmentDelayMs, 0,
      INT_MAX, PGC_SIGHUP, GUC_UNIT_MS, nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "mpp.promotion_delay", "Silence of the coordinator after which the standby replaces it.",
      "0 disables automatic promotion.", &promotion_delay_ms, kDefaultPromotionDelayMs, 0, INT_MAX,
      PGC_SIGHUP, GUC_UNIT_MS, nullptr, nullptr, nullptr);
  DefineCustomStringVariable(kStandbyAddressSetting, "Address of a standby on a new machine.",
                             nullptr, &standby_address, "", PGC_SIGHUP, GUC_SUPERUSER_ONLY, nullptr,
                             nullptr, nullptr);
  install_result_gate();
  // mppctl sets this on both servers of the pair, whatever their current roles.
  if (*PrimaryConnInfo == '\0') return call_cpp(check_no_standby_is_required);
  initialize_succession_state();
  if (has_standby_signal()) raise_standby_limits();
  initialize_apply_delay_suspension();
  initialize_read_confirmation();
  initialize_shared_status();
  initialize_stream_gate(
      [] { end_recovery_without_sessions(std::chrono::milliseconds(promotion_delay_ms)); });
  register_worker("pg_mpp succession", "mpp_run_succession_worker", true);
}

}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_run_succession_worker(Datum /*argument*/) {
  pqsignal(SIGTERM, SignalHandlerForShutdownRequest);
  mpp::connect_worker(nullptr);
  mpp::call_cpp(mpp::run_worker);
  // PostgreSQL does not restart a worker that exits with 0.
  proc_exit(1);
}
