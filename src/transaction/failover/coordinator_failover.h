#pragma once

// Decides when a standby is attached, detached or promoted. README.md has the rules.

#include "transaction/failover/coordinator_state.h"

namespace mpp {

// With fewer voters, an old disk on a single node can give both candidates a majority.
inline constexpr size_t kMinAutomaticVoterCount = 3;
// A partner that has not answered since this server started, or that was shut down, is probably
// about to start. It gets this multiple of the delay.
inline constexpr int kStartupDelayFactor = 5;

// Whether a server's disk is known not to be an old copy.
enum class HistoryState : uint8_t { kUnconfirmed, kConfirmed, kOutdated };

// What a server tells its partner.
struct PartnerStatus {
  CoordinatorState state;
  // The last election in which the server requested votes without a result, or 0.
  uint64_t contested_election_id = 0;
  // The end of the WAL that a coordinator has flushed, or that a standby has replayed.
  uint64_t wal_position = 0;
  // The data nodes that a coordinator cannot reach, if they are the majority, or half of the nodes
  // while its disk is unconfirmed.
  std::vector<Voter> lost_majority = {};
  HistoryState history_state = HistoryState::kConfirmed;
  // Of a server that is not in recovery.
  uint32_t timeline = 0;
  // Of a standby: identifies the run of the server in its WAL streams. Of a coordinator: that of
  // the standby that streams from it, and thus has no WAL that the coordinator lacks; or 0.
  uint64_t stream_token = 0;
  // Of a standby: whether it must be restarted before it can replay more WAL.
  bool is_replay_blocked = false;
  // Of a coordinator: covers each commit that it had acknowledged when the partner asked.
  uint64_t commit_position = 0;
  // The highest cluster version that the server supports.
  uint32_t max_cluster_version = 0;
  // Of a coordinator: whether a write or flush of its WAL has lasted for mpp.peer_timeout.
  bool is_disk_hanging = false;
  // Of a coordinator. Unless 0, `commit_position` holds only for the standby's run with this token;
  // a later one may have an old disk from before its promotion.
  uint64_t accepted_standby_token = 0;
};

enum class OperatorCommand : uint8_t {
  kNone,
  kAttach,         // Enables the attachment of the partner.
  kContinueAlone,  // Starts the election for a promotion or a detachment now.
  kForceAlone,     // The same, but acts whatever the result.
};

// The input of one tick.
struct CoordinatorFailoverObservation {
  // The newest answer that has arrived since the previous tick.
  std::optional<PartnerStatus> partner;
  // Increases with each new connection to the partner.
  uint64_t connection_count = 0;
  // Whether the last connection ended with an orderly shutdown of the partner.
  bool is_partner_shut_down = false;
  // Whether the partner's machine has refused the latest connection attempt.
  bool is_partner_port_closed = false;
  bool is_in_recovery = false;
  // Whether this server's disk is known not to be an old copy.
  bool is_disk_confirmed = true;
  // On a coordinator: whether the standby lacks flushed WAL, and has confirmed none since the
  // previous tick.
  bool is_replication_stalled = false;
  // On a standby: whether it could serve with the nodes that it reaches, while its coordinator
  // reports a PartnerStatus::lost_majority.
  bool is_partner_isolated = false;
  // On a standby: whether it has streamed from a coordinator whose disk is an old copy.
  bool has_followed_old_disk = false;
  // On a coordinator: whether a replica streams WAL with little lag.
  bool is_replica_current = false;
  // On a coordinator: whether the standby has restarted, and may have a disk from before its
  // promotion. A new record would hide the votes that it has won.
  bool is_standby_suspect = false;
  // On a coordinator: the voters that a new election record would list.
  std::vector<Voter> voters;
  OperatorCommand command = OperatorCommand::kNone;
};

// Time is counted in ticks, so that a server does not suspect its partner after its own pause. The
// delays affect only when an election starts, never its safety. 0 disables automatic elections.
struct CoordinatorFailoverDelays {
  int detachment_tick_count = 0;
  int promotion_tick_count = 0;

  // The promotion delay for a closed port or a hanging disk. A firewall can also refuse
  // connections, so a coordinator that still runs gets the time to detach its standby first.
  [[nodiscard]] int get_short_promotion_tick_count() const;
};

class CoordinatorFailoverEnvironment {
 public:
  virtual ~CoordinatorFailoverEnvironment() = default;
  // Returns when `state` is durable. The server then makes commits wait, or ends its recovery, as
  // the role requires.
  virtual void store_state(const CoordinatorState& state) = 0;
  virtual uint64_t generate_election_id() = 0;
  // Requests the votes without blocking, and returns the replies so far, by voter.
  virtual std::vector<std::optional<VoteReply>> collect_votes(const ElectionRecord& record,
                                                              Candidate candidate) = 0;
  // Asks the data nodes without blocking. Returns whether all have answered that the partner may
  // have put into use, and none knows a commit that this server lacks.
  virtual bool poll_node_acceptance(Candidate candidate) = 0;
  // For kAttaching. Returns whether all new commits wait for the standby, and the standby has
  // flushed all commits that did not.
  virtual bool has_standby_all_commits() = 0;
};

class CoordinatorFailover {
 public:
  // `state` is durable.
  CoordinatorFailover(CoordinatorFailoverEnvironment& environment, CoordinatorState state)
      : environment_(environment), state_(std::move(state)) {}

  void run_tick(const CoordinatorFailoverObservation& observation,
                CoordinatorFailoverDelays delays);

  [[nodiscard]] PartnerStatus get_status() const { return {state_, contested_election_id_}; }
  // Whether the partner has won the election for this server's records.
  [[nodiscard]] bool has_lost_election() const { return has_lost_election_; }
  // Whether this coordinator's standby has reported its own promotion.
  [[nodiscard]] bool is_superseded() const { return is_superseded_; }
  // Whether this coordinator's standby has been silent, and could not be detached, for so long that
  // it has probably been promoted.
  [[nodiscard]] bool may_be_superseded(CoordinatorFailoverDelays delays) const;
  // Returns why this standby has not replaced its failed coordinator, or an empty string.
  [[nodiscard]] std::string_view describe_blocked_promotion(CoordinatorFailoverDelays delays) const;

 private:
  void run_alone(const CoordinatorFailoverObservation& observation);
  void run_attaching(const CoordinatorFailoverObservation& observation, int delay_tick_count);
  void run_primary(const CoordinatorFailoverObservation& observation, int delay_tick_count);
  void run_standby(const CoordinatorFailoverObservation& observation,
                   CoordinatorFailoverDelays delays);
  void count_failed_ticks(const CoordinatorFailoverObservation& observation);
  void renew_records(const CoordinatorFailoverObservation& observation,
                     const PartnerStatus& standby);
  void append_record(const CoordinatorFailoverObservation& observation);
  [[nodiscard]] bool is_own_standby(const std::optional<PartnerStatus>& partner) const;
  void count_unhealthy_ticks(bool has_partner_answered, bool is_partner_stalled);
  [[nodiscard]] bool has_enough_voters() const;
  [[nodiscard]] bool is_election_due(const CoordinatorFailoverObservation& observation,
                                     int delay_tick_count) const;
  // Returns whether the server may continue alone.
  bool run_election(Candidate candidate, const CoordinatorFailoverObservation& observation);
  void abandon_election();
  ElectionResult count_all_votes(Candidate candidate, bool may_win_tie);

  CoordinatorFailoverEnvironment& environment_;
  CoordinatorState state_;
  bool has_heard_partner_ = false;
  int64_t silent_tick_count_ = 0;
  // Of a standby that flushes nothing, or of an isolated coordinator.
  int64_t stalled_tick_count_ = 0;
  // Of a coordinator whose port is closed or whose disk hangs.
  int64_t failed_tick_count_ = 0;
  bool is_partner_disk_hanging_ = false;
  int64_t election_tick_count_ = 0;
  // The value of CoordinatorFailoverObservation::connection_count when the last record was written.
  uint64_t recorded_connection_count_ = 0;
  uint64_t running_election_id_ = 0;
  uint64_t contested_election_id_ = 0;
  bool has_lost_election_ = false;
  bool is_superseded_ = false;
};

}  // namespace mpp
