// The background worker that runs the succession state machine on a coordinator or a standby.

#include "coordinator/succession/succession_worker.h"

#include <csignal>
#include <map>

#include "common/backup_and_standby.h"
#include "common/fault_point.h"
#include "common/log.h"
#include "common/serialization.h"
#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/standby.h"
#include "coordinator/succession/client_redirection.h"
#include "coordinator/succession/partner_link.h"
#include "coordinator/succession/read_confirmation.h"
#include "coordinator/succession/result_gate.h"
#include "coordinator/succession/shared_status.h"
#include "coordinator/succession/stream_gate.h"
#include "coordinator/succession/voters.h"
#include "coordinator/succession/wal_replication.h"
#include "datanode/worker.h"
#include "network/candidate_client.h"
#include "postgres/settings.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "access/transam.h"
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "postmaster/bgworker.h"
#include "postmaster/interrupt.h"
#include "storage/ipc.h"
#include "utils/fmgrprotos.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kTickInterval{50};
constexpr std::chrono::milliseconds kVoteTimeout{1500};
// No replica has this name, so a standby that is promoted without an election cannot commit.
constexpr char kAbsentStandbyName[] = "mpp absent standby";

int detachment_delay_ms;
int promotion_delay_ms;
char* standby_address;

int convert_to_ticks(int milliseconds) {
  return static_cast<int>((milliseconds + kTickInterval.count() - 1) / kTickInterval.count());
}

// A new replica has the file of the coordinator that it was copied from. A coordinator of format
// version 1 has no file, and cannot detach its standby before that has an election record.
SuccessionState load_state() {
  SuccessionState state{.own_name = get_own_replica_name()};
  const bool is_in_recovery = RecoveryInProgress();
  if (const auto stored = read_succession_state(".");
      stored && stored->own_name == state.own_name &&
      (!is_in_recovery || stored->role >= SuccessionRole::kStandby)) {
    state = *stored;
  } else if (is_in_recovery) {
    state.role = SuccessionRole::kStandby;
  } else if (state.standby_name = get_required_standby_name(); !state.standby_name.empty()) {
    state.role = SuccessionRole::kPrimary;
  }
  // A previous worker may have stopped between renaming the file and flushing the directory.
  write_succession_state(".", state);
  return state;
}

std::string get_standby_name_to_require(const SuccessionState& state) {
  switch (state.role) {
    case SuccessionRole::kAttaching:
    case SuccessionRole::kPrimary:
      return state.standby_name;
    case SuccessionRole::kStandby:
      return kAbsentStandbyName;
    default:
      return "";
  }
}

// In a libpq connection string, a later parameter overrides an earlier one.
std::string make_partner_connection_string(SuccessionRole role) {
  if (*standby_address != '\0' &&
      (role == SuccessionRole::kStandby ||
       std::string_view(PrimaryConnInfo).starts_with(fmt::format("{} ", standby_address)))) {
    alter_system_setting(kStandbyAddressSetting, "");
  }
  return fmt::format("{} {}", PrimaryConnInfo, standby_address);
}

// The ids that the end of recovery skips, and the records that it writes, would hide lost commits.
CommitProgress read_replayed_progress() {
  const Gxid next_gxid = get_shared_state().replayed_next_gxid;
  const XLogRecPtr replay_end = GetXLogReplayRecPtr(nullptr);
  return {next_gxid != kInvalidGxid ? next_gxid : call_postgres([] {
            return ReadNextFullTransactionId().value;
          }),
          replay_end != InvalidXLogRecPtr || RecoveryInProgress() ? replay_end
                                                                  : GetFlushRecPtr(nullptr)};
}

std::unique_ptr<CandidateClient> start_requests(const std::vector<Voter>& voters,
                                                const VoteRequest& request) {
  MeshOptions options = load_mesh_options();
  options.peer_timeout = kVoteTimeout;
  options.data_nodes.clear();
  for (const Voter& voter : voters) {
    options.data_nodes.push_back({.host = voter.host, .port = voter.port});
  }
  return std::make_unique<CandidateClient>(std::move(options), serialize(request));
}

class SuccessionWorker final : SuccessionEnvironment {
 public:
  // Returns false if the server is being stopped.
  bool run_tick() {
    SuccessionObservation observation = link_.take_observation();
    observation.is_in_recovery = RecoveryInProgress();
    observation.command = get_submitted_command();
    observation.is_partner_isolated = probe_lost_majority(observation);
    if (!observation.is_in_recovery) {
      monitor_.take_sample();
      observation.is_replication_stalled = monitor_.is_replication_stalled();
      observation.is_replica_current = monitor_.is_replica_current();
      observation.voters = list_voters();
    }
    const uint64_t wal_position =
        observation.is_in_recovery ? GetXLogReplayRecPtr(nullptr) : GetFlushRecPtr(nullptr);
    if (!check_own_disk(observation, wal_position)) {
      write_log("this coordinator's disk is an old copy: its standby has replayed later WAL");
      stop_superseded_coordinator();
      return false;
    }
    previous_elections_ = std::exchange(elections_, {});
    const SuccessionDelays delays{convert_to_ticks(detachment_delay_ms),
                                  convert_to_ticks(promotion_delay_ms)};
    succession_.run_tick(observation, delays);
    if (const auto& partner = observation.partner) {
      partner_election_id_ = partner->state.records.empty() ? 0 : partner->state.records.back().id;
    }
    PartnerStatus status = succession_.get_status();
    status.wal_position = wal_position;
    if (status.state.role == SuccessionRole::kPrimary) status.lost_majority = list_lost_majority();
    // From here on, a standby that has won confirms no more reads.
    const bool may_be_superseded = succession_.may_be_superseded(delays);
    publish_status(
        {status, succession_.has_lost_election(), partner_election_id_, may_be_superseded});
    if (!std::exchange(may_be_superseded_, may_be_superseded) && may_be_superseded) {
      write_log("terminating the clients' sessions, because the standby may have been promoted");
      terminate_client_sessions();
    }
    apply_state(status.state, observation.is_in_recovery);
    if (succession_.is_superseded()) {
      stop_superseded_coordinator();
      return false;
    }
    // Clients look for the server that is not in recovery, so the loser must not accept them.
    if (succession_.has_lost_election() && !observation.is_in_recovery &&
        observation.command == OperatorCommand::kNone) {
      write_log("stopping this coordinator, because the data nodes have elected its partner");
      kill(PostmasterPid, SIGQUIT);
      return false;
    }
    return true;
  }

 private:
  // Returns whether most nodes that the partner last reported as lost have answered this server.
  bool probe_lost_majority(const SuccessionObservation& observation) {
    const std::optional<PartnerStatus>& partner = observation.partner;
    if (!observation.is_in_recovery) {
      probe_.reset();
    } else if (partner && partner->lost_majority != probed_nodes_) {
      probed_nodes_ = partner->lost_majority;
      probe_ = probed_nodes_.empty() ? nullptr : start_requests(probed_nodes_, {});
    }
    if (!probe_) return false;
    const size_t silent_count =
        std::ranges::count(probe_->get_replies(), std::optional<std::string>());
    return 2 * silent_count < probed_nodes_.size();
  }

  // Updates disk_progress_. Returns false if this is a coordinator that is behind its standby.
  bool check_own_disk(const SuccessionObservation& observation, uint64_t wal_position) {
    const SuccessionState state = succession_.get_status().state;
    const std::optional<PartnerStatus>& partner = observation.partner;
    std::optional<CommitProgress> progress = disk_progress_;
    if (observation.is_in_recovery) {
      if (partner && partner->state.standby_name == state.own_name && !first_partner_position_) {
        first_partner_position_ = partner->wal_position;
      }
      progress = read_replayed_progress();
      if (first_partner_position_ && wal_position >= *first_partner_position_) progress.reset();
    } else {
      if (!check_standby_position(partner)) return false;
      if (partner && partner->state.role == SuccessionRole::kStandby &&
          partner->state.own_name == state.standby_name) {
        if (partner->wal_position > wal_position) return false;
        first_partner_position_ = first_partner_position_.value_or(partner->wal_position);
      }
      // The nodes learn positions of this run only after the standby has confirmed an id.
      if (get_shared_state().durable_gxid != kInvalidGxid) progress.reset();
    }
    if (std::exchange(disk_progress_, progress) != progress) elections_.clear();
    return true;
  }

  void apply_state(const SuccessionState& state, bool is_in_recovery) {
    constexpr const char* kRoleDescriptions[] = {
        "commits without a standby", "is attaching its standby", "has an attached standby",
        "is a standby", "is being promoted"};
    if (std::exchange(logged_role_, state.role) != state.role) {
      write_log(
          fmt::format("this coordinator {}", kRoleDescriptions[static_cast<int>(state.role)]));
    }
    // A standby confirms no read before its WAL position has been compared with this server's.
    link_.set_partner(make_partner_connection_string(state.role),
                      first_partner_position_ ? state.standby_name : "");
    set_required_standby_name(get_standby_name_to_require(state));
    if (state.role != SuccessionRole::kPromoting) return;
    std::filesystem::remove(kAttachedFileName);
    if (!is_in_recovery) return;
    // PostgreSQL first replays all the WAL that it has received.
    if (!std::exchange(has_requested_promotion_, true)) {
      get_control_state().is_newly_promoted = true;
      call_postgres([] { DirectFunctionCall2(pg_promote, BoolGetDatum(false), Int32GetDatum(1)); });
    }
    // Otherwise the startup process sleeps for wal_retrieve_retry_interval before it notices.
    call_postgres(WakeupRecovery);
  }

  void store_state(const SuccessionState& state) override {
    write_succession_state(".", state);
    hit_fault_point("succession_after_store");
  }

  uint64_t generate_election_id() override { return generate_random_id(); }

  std::vector<std::optional<VoteReply>> collect_votes(const ElectionRecord& record,
                                                      Candidate candidate) override {
    elections_.insert(previous_elections_.extract(record.id));
    std::unique_ptr<CandidateClient>& client = elections_[record.id];
    if (!client) client = start_requests(record.voters, {record.id, candidate, disk_progress_});
    std::vector<std::optional<VoteReply>> votes;
    for (const std::optional<std::string>& reply : client->get_replies()) {
      votes.push_back(reply ? std::optional(deserialize<VoteReply>(*reply)) : std::nullopt);
    }
    return votes;
  }

  bool has_standby_all_commits() override { return monitor_.has_standby_all_commits(); }

  Succession succession_{*this, load_state()};
  ReplicationMonitor monitor_;
  PartnerLink link_;
  // By election id. The requests of an election end once a tick has not counted its votes.
  std::map<uint64_t, std::unique_ptr<CandidateClient>> elections_;
  std::map<uint64_t, std::unique_ptr<CandidateClient>> previous_elections_;
  std::vector<Voter> probed_nodes_;
  std::unique_ptr<CandidateClient> probe_;
  std::optional<CommitProgress> disk_progress_ = read_replayed_progress();
  std::optional<uint64_t> first_partner_position_;
  uint64_t partner_election_id_ = 0;
  std::optional<SuccessionRole> logged_role_;
  bool has_requested_promotion_ = false;
  bool may_be_superseded_ = false;
};

void run_worker() {
  // The threads must end before the process detaches the shared memory.
  static SuccessionWorker* worker;
  before_shmem_exit([](int, Datum) { delete worker; }, 0);
  if (!RecoveryInProgress()) set_recovered_position(GetFlushRecPtr(nullptr));
  worker = new SuccessionWorker;
  while (!ShutdownRequestPending && worker->run_tick()) wait_for_event(kTickInterval);
}

}  // namespace

void initialize_succession() {
  DefineCustomIntVariable("mpp.detachment_delay",
                          "Silence of the standby after which the coordinator detaches it.",
                          "0 disables automatic detachment.", &detachment_delay_ms, 2000, 0,
                          INT_MAX, PGC_SIGHUP, GUC_UNIT_MS, nullptr, nullptr, nullptr);
  DefineCustomIntVariable("mpp.promotion_delay",
                          "Silence of the coordinator after which the standby replaces it.",
                          "0 disables automatic promotion.", &promotion_delay_ms, 11000, 0, INT_MAX,
                          PGC_SIGHUP, GUC_UNIT_MS, nullptr, nullptr, nullptr);
  DefineCustomStringVariable(kStandbyAddressSetting, "Address of a standby on a new machine.",
                             nullptr, &standby_address, "", PGC_SIGHUP, GUC_SUPERUSER_ONLY, nullptr,
                             nullptr, nullptr);
  // mppctl sets this on both servers of the pair, whatever their current roles.
  if (*PrimaryConnInfo == '\0') return;
  initialize_read_confirmation();
  initialize_shared_status();
  initialize_stream_gate();
  install_result_gate();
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
