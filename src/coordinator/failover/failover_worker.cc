// The background worker that runs the commit register and the succession state machine.

#include "coordinator/failover/failover_worker.h"

#include <csignal>

#include "common/backup_and_standby.h"
#include "common/default_timeouts.h"
#include "common/fault_point.h"
#include "common/log.h"
#include "common/thread.h"
#include "coordinator/cluster/dispatcher/hang_watchdog.h"
#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/publication.h"
#include "coordinator/cluster/shared/register_state.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/failover/apply_delay.h"
#include "coordinator/failover/client_redirection.h"
#include "coordinator/failover/dispatcher_monitor.h"
#include "coordinator/failover/partner_link.h"
#include "coordinator/failover/promotion.h"
#include "coordinator/failover/read_confirmation.h"
#include "coordinator/failover/register_driver.h"
#include "coordinator/failover/result_gate.h"
#include "coordinator/failover/shared_status.h"
#include "coordinator/failover/standby_file_check.h"
#include "coordinator/failover/standby_limits.h"
#include "coordinator/failover/stream_gate.h"
#include "coordinator/failover/succession_state.h"
#include "coordinator/failover/wal_disk_monitor.h"
#include "coordinator/failover/wal_publisher.h"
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
#include "storage/condition_variable.h"
#include "storage/ipc.h"
#include "storage/procnumber.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

// A standby that has not answered for this long is no longer expected to confirm reads.
constexpr int kMaxConfirmationTickCount = 5;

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

// Returns the data nodes that this coordinator cannot reach, if they are the majority.
std::vector<Voter> list_lost_majority(bool is_dispatcher_stalled) {
  std::vector<Voter> lost_nodes;
  size_t active_count = 0;
  const std::vector<ClusterNode>& nodes = get_cluster_nodes();
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    if (nodes[index].is_drained) continue;
    ++active_count;
    if (is_dispatcher_stalled || get_node_status(index).get_state() == NodeState::kDown)
      lost_nodes.push_back({nodes[index].host, nodes[index].port});
  }
  // A dispatcher that stops, as in a shutdown, marks all nodes as down afterwards.
  if (has_removal_quorum(active_count - lost_nodes.size(), active_count) ||
      get_shared_state().dispatcher_process_number < 0)
    return {};
  return lost_nodes;
}

// Runs the register for `request`, or for the operator's "mppctl start --force".
void drive_register(RegisterDriver& driver, ElectionRequest request) {
  if ((request == ElectionRequest::kIfCurrent || request == ElectionRequest::kIfVacant) &&
      std::chrono::steady_clock::now() < get_register_state().force_deadline.load())
    request = ElectionRequest::kForced;
  driver.run_tick(get_history_state() == HistoryState::kOutdated ? ElectionRequest::kNone
                                                                 : request);
}

// The part of the worker that needs a partner.
class Succession final : CoordinatorFailoverEnvironment {
 public:
  Succession(RegisterLink& register_link, RegisterDriver& driver, WalPublisher& publisher)
      : register_link_(register_link), driver_(driver), publisher_(publisher) {}

  // Returns false if the server is being stopped.
  bool run_tick() {
    const CoordinatorFailoverObservation observation = collect_observation();
    // PostgreSQL would exit at the promotion of a blocked standby.
    const bool is_blocked =
        file_check_.has_damage() || (observation.is_in_recovery && is_replay_blocked());
    const bool may_promote =
        !is_blocked && !(observation.is_in_recovery && is_postmaster_stopping());
    const CoordinatorFailoverDelays delays{convert_to_ticks(detachment_delay_ms),
                                           may_promote ? convert_to_ticks(promotion_delay_ms) : 0};
    failover_.run_tick(observation, delays);
    log_blocked_promotion(delays);
    const ElectionRequest request =
        file_check_.has_damage() ? ElectionRequest::kNone : failover_.get_election_request();
    // A standby must not confirm its coordinator's reads during an election.
    if (request <= ElectionRequest::kObserve) drive_register(driver_, request);
    const PartnerStatus status = publish_own_status(observation, delays, is_blocked);
    if (request > ElectionRequest::kObserve) drive_register(driver_, request);
    advance_replay(observation.is_in_recovery && request > ElectionRequest::kObserve &&
                   !is_blocked);
    apply_state(status.state, observation.is_in_recovery);
    return observation.is_in_recovery || !stop_if_replaced(observation, status);
  }

 private:
  CoordinatorFailoverObservation collect_observation() {
    CoordinatorFailoverObservation observation = link_.take_observation();
    const std::optional<PartnerStatus>& partner = observation.partner;
    const CoordinatorState state = failover_.get_status().state;
    observation.is_in_recovery = RecoveryInProgress();
    // A standby that could not serve must not replace its coordinator, even by force.
    if (state.role == CoordinatorRole::kStandby)
      file_check_.run_tick(partner && has_caught_up(*partner, state));
    if (!file_check_.has_damage()) observation.command = get_submitted_command();
    observation.has_won = register_link_.lock_client()->get_phase() == RegisterPhase::kActing;
    observation.is_confirmed = driver_.is_confirmed();
    observation.voters = driver_.get_voters();
    silent_tick_count_ = partner ? 0 : silent_tick_count_ + 1;
    if (partner) {
      partner_lost_nodes_ = partner->lost_majority;
      partner_election_id_ = partner->state.records.empty() || partner->is_replay_blocked
                                 ? 0
                                 : partner->state.records.back().id;
    }
    observation.is_partner_isolated = observation.is_in_recovery && !partner_lost_nodes_.empty() &&
                                      driver_.can_replace_partner(partner_lost_nodes_);
    if (observation.is_in_recovery) return observation;
    if (partner && partner->state.role == CoordinatorRole::kStandby) {
      standby_token_ = partner->state.own_name == state.standby_name ? partner->stream_token : 0;
      if (standby_token_ != 0) terminate_other_streams(standby_token_);
    }
    has_compared_wal_ |= find_stream_positions(standby_token_).has_value();
    publisher_.set_standby(must_commits_wait(state.role), standby_token_);
    publisher_.take_sample();
    // The standby gets no WAL before the election.
    observation.is_replication_stalled =
        get_register_state().has_won && publisher_.is_replication_stalled();
    observation.is_replica_current = publisher_.is_replica_current();
    observation.has_standby_all_commits = publisher_.has_standby_all_commits();
    return observation;
  }

  // Returns whether this standby has replayed what its coordinator had at their first contact.
  bool has_caught_up(const PartnerStatus& partner, const CoordinatorState& state) {
    if (!first_partner_position_ && partner.history_state == HistoryState::kConfirmed &&
        partner.state.standby_name == state.own_name)
      first_partner_position_ = partner.wal_position;
    return first_partner_position_ && GetXLogReplayRecPtr(nullptr) >= *first_partner_position_;
  }

  PartnerStatus publish_own_status(const CoordinatorFailoverObservation& observation,
                                   CoordinatorFailoverDelays delays, bool is_blocked) {
    const bool is_in_recovery = observation.is_in_recovery;
    PartnerStatus status = failover_.get_status();
    const CoordinatorRole role = status.state.role;
    // The standby discards its record when the status has none.
    if (role == CoordinatorRole::kPrimary && check_standby_release(observation.partner))
      status.state.records.clear();
    status.wal_position = is_in_recovery ? GetXLogReplayRecPtr(nullptr) : GetFlushRecPtr(nullptr);
    if (role == CoordinatorRole::kPrimary) {
      status.lost_majority = list_lost_majority(dispatcher_monitor_.check_stall(kTickInterval));
      if (status.lost_majority.empty()) status.lost_majority = driver_.get_lost_voters();
    }
    status.is_disk_hanging =
        !is_in_recovery && disk_monitor_.check_hang(status.wal_position, kTickInterval);
    status.history_state = get_history_state();
    status.timeline = is_in_recovery ? 0 : GetWALInsertionTimeLine();
    const uint64_t admitted_token = register_link_.lock_client()->get_admitted_token(0);
    set_standby_confirmation(admitted_token != 0 && silent_tick_count_ < kMaxConfirmationTickCount);
    if (role == CoordinatorRole::kStandby) {
      status.stream_token = get_stream_token();
    } else if (get_control_state().published_map.get_version() != 0 &&
               get_cluster_version() >= kAcceptedStandbyVersion && !is_standby_too_old_) {
      status.accepted_standby_token = std::max<uint64_t>(admitted_token, 1);
    }
    status.is_replay_blocked = is_blocked;
    status.max_cluster_version = get_supported_versions().max;
    get_control_state().standby_max_version =
        role == CoordinatorRole::kAlone && !status.state.is_attachment_enabled
            ? UINT32_MAX
            : observation.partner.value_or(PartnerStatus()).max_cluster_version;
    // After pg_promote(), a standby without an election record can never commit.
    const bool may_be_superseded =
        failover_.may_be_superseded(delays) || status.history_state == HistoryState::kOutdated ||
        (role == CoordinatorRole::kStandby && !is_in_recovery && status.state.records.empty());
    publish_status({status, has_lost_election(status), partner_election_id_, may_be_superseded});
    if (!std::exchange(may_be_superseded_, may_be_superseded) && may_be_superseded) {
      write_log("terminating the clients' sessions, because the partner may be the coordinator");
      terminate_client_sessions();
    }
    return status;
  }

  // A standby's WAL is known only when it has been replayed.
  bool has_lost_election(const PartnerStatus& status) {
    constexpr int kMinIdleTickCount = 10;
    const bool is_idle =
        std::exchange(replay_position_, status.wal_position) == status.wal_position;
    const bool lacks_position = status.contested_election_id != 0 && driver_.get_missing_position();
    idle_replay_tick_count_ = is_idle && lacks_position ? idle_replay_tick_count_ + 1 : 0;
    has_lost_election_ = idle_replay_tick_count_ >= kMinIdleTickCount &&
                         (has_lost_election_ || is_replay_waiting_for_wal());
    return has_lost_election_ || status.history_state == HistoryState::kOutdated;
  }

  // An election judges a standby by the WAL that it has replayed.
  void advance_replay(bool is_electing) {
    const bool is_needed = is_electing && driver_.get_missing_position();
    set_apply_delay_suspension(is_needed);
    if (!is_needed) return;
    resume_replay();
    terminate_conflicting_sessions();
  }

  // Clients look for the server that is not in recovery, so a replaced one must not accept them.
  bool stop_if_replaced(const CoordinatorFailoverObservation& observation,
                        const PartnerStatus& status) {
    const std::optional<WalPosition>& missing_position = driver_.get_missing_position();
    const CoordinatorRole role = status.state.role;
    const bool is_outdated = status.history_state == HistoryState::kOutdated;
    if (failover_.is_superseded() ||
        (missing_position && missing_position->timeline > status.timeline) ||
        (is_outdated && role == CoordinatorRole::kPrimary &&
         has_standby_diverged(standby_token_))) {
      stop_superseded_coordinator();
      return true;
    }
    if (observation.command != OperatorCommand::kNone ||
        !((is_outdated && role == CoordinatorRole::kStandby) ||
          is_successor(observation.partner, status)))
      return false;
    write_log("stopping this coordinator, because the data nodes have elected its partner");
    kill(PostmasterPid, SIGQUIT);
    return true;
  }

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
    publisher_.set_standby(must_commits_wait(state.role), standby_token_);
    get_register_state().is_unelected = state.role == CoordinatorRole::kStandby;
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

  RegisterLink& register_link_;
  RegisterDriver& driver_;
  WalPublisher& publisher_;
  CoordinatorFailover failover_{*this, load_succession_state()};
  WalDiskMonitor disk_monitor_;
  DispatcherMonitor dispatcher_monitor_;
  StandbyFileCheck file_check_;
  PartnerLink link_{register_link_};
  // A standby has no dispatcher. After a promotion, either watchdog may close a connection.
  std::unique_ptr<HangWatchdogThread> hang_watchdog_ =
      RecoveryInProgress() ? std::make_unique<HangWatchdogThread>() : nullptr;
  std::vector<Voter> partner_lost_nodes_;
  int64_t silent_tick_count_ = 0;
  uint64_t replay_position_ = 0;
  int64_t idle_replay_tick_count_ = 0;
  bool has_lost_election_ = false;
  std::optional<uint64_t> first_partner_position_;
  // The token that this coordinator's standby last reported, or 0.
  uint64_t standby_token_ = 0;
  bool has_compared_wal_ = false;
  bool is_standby_too_old_ = false;
  uint64_t partner_election_id_ = 0;
  std::optional<CoordinatorRole> logged_role_;
  std::string_view logged_reason_;
  bool has_requested_promotion_ = false;
  bool may_be_superseded_ = false;
};

class SuccessionWorker {
 public:
  SuccessionWorker() {
    if (has_partner()) succession_.emplace(link_, driver_, publisher_);
    const std::optional<RegisterRecord> record = load_issued_record();
    if (record && !get_register_state().is_unelected) link_.lock_client()->resume_term(*record);
  }

  // Returns false if the server is being stopped.
  bool run_tick() {
    if (succession_) {
      if (!succession_->run_tick()) return false;
    } else {
      publisher_.set_standby(false, 0);
      drive_register(driver_, ElectionRequest::kIfVacant);
    }
    // The standby has not confirmed these in time.
    if (is_round_requested(0)) begin_round();
    return true;
  }

  // Does the work that must not wait for a tick. Returns false if it should be repeated soon.
  bool serve_sessions() {
    if (!is_standby_confirming() && is_round_requested(round_number_)) begin_round();
    return driver_.get_epoch_id() == 0 || publisher_.publish_wal(driver_.get_epoch_id());
  }

 private:
  void begin_round() {
    if (!RecoveryInProgress()) round_number_ = link_.lock_client()->begin_round();
  }

  RegisterLink link_;
  RegisterDriver driver_{link_};
  WalPublisher publisher_{link_};
  std::optional<Succession> succession_;
  uint64_t round_number_ = 0;
};

void run_worker() {
  using Clock = std::chrono::steady_clock;
  // The threads must end before the process detaches the shared memory.
  static SuccessionWorker* worker;
  before_shmem_exit(
      [](int, Datum) {
        get_register_state().worker_process_number = -1;
        delete worker;
        get_register_state().can_publish = false;
      },
      0);
  worker = new SuccessionWorker;
  get_register_state().worker_process_number = MyProcNumber;
  request_short_time_slice();
  for (Clock::time_point tick_time; !ShutdownRequestPending;) {
    if (Clock::now() >= tick_time) {
      // A paused postmaster would not end the sessions.
      if (!worker->run_tick()) return terminate_client_sessions();
      tick_time = Clock::now() + kTickInterval;
    }
    const std::chrono::milliseconds min_timeout(1);
    wait_for_event(worker->serve_sessions()
                       ? std::max(min_timeout, std::chrono::ceil<std::chrono::milliseconds>(
                                                   tick_time - Clock::now()))
                       : min_timeout);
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
  define_voter_setting();
  install_result_gate();
  initialize_succession_state();
  initialize_read_confirmation();
  register_worker("pg_mpp succession", "mpp_run_succession_worker", has_partner());
  // mppctl configures a partner on both servers of the pair, whatever their current roles.
  if (!has_partner()) return call_cpp(check_no_standby_is_required);
  if (has_standby_signal()) raise_standby_limits();
  initialize_apply_delay_suspension();
  initialize_shared_status();
  initialize_stream_gate(
      [] { end_recovery_without_sessions(std::chrono::milliseconds(promotion_delay_ms)); });
}

}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_run_succession_worker(Datum /*argument*/) {
  pqsignal(SIGTERM, SignalHandlerForShutdownRequest);
  mpp::connect_worker(nullptr);
  mpp::call_cpp(mpp::run_worker);
  // PostgreSQL does not restart a worker that exits with 0.
  proc_exit(1);
}
