#include "transaction/failover/coordinator_failover.h"

#include <algorithm>
#include <utility>

namespace mpp {
namespace {

constexpr int kDiskProbeTickCount = 10;
// A shorter fault or election is not worth a log entry.
constexpr int kMinReportedTickCount = 60;

}  // namespace

int CoordinatorFailoverDelays::get_short_promotion_tick_count() const {
  return std::min(promotion_tick_count,
                  std::max((promotion_tick_count + 3) / 4, detachment_tick_count * 3 / 2));
}

// Votes are counted and acted on in one tick, so no record is written or confirmed in between.
void CoordinatorFailover::run_tick(const CoordinatorFailoverObservation& observation,
                                   CoordinatorFailoverDelays delays) {
  const CoordinatorState previous_state = state_;
  switch (state_.role) {
    case CoordinatorRole::kAlone:
      run_alone(observation);
      break;
    case CoordinatorRole::kAttaching:
      run_attaching(observation, delays.detachment_tick_count);
      break;
    case CoordinatorRole::kPrimary:
      run_primary(observation, delays.detachment_tick_count);
      break;
    case CoordinatorRole::kStandby:
      run_standby(observation, delays);
      break;
    case CoordinatorRole::kPromoting:
      if (!observation.is_in_recovery) state_.role = CoordinatorRole::kAlone;
      break;
  }
  if (state_ != previous_state) environment_.store_state(state_);
}

void CoordinatorFailover::run_alone(const CoordinatorFailoverObservation& observation) {
  // After a forced decision, the missing votes are still collected, so that the former partner
  // cannot win them later. A promoted server has no standby name until it attaches one.
  const Candidate self =
      state_.standby_name.empty() ? Candidate::kStandby : Candidate::kCoordinator;
  if (count_all_votes(self, true) != ElectionResult::kUndecided) state_.records.clear();

  const std::optional<PartnerStatus>& partner = observation.partner;
  if (observation.command >= OperatorCommand::kContinueAlone) {
    state_.is_attachment_enabled = false;
  } else if (observation.command == OperatorCommand::kAttach && partner &&
             partner->state.role == CoordinatorRole::kStandby) {
    state_.standby_name = partner->state.own_name;
    state_.is_attachment_enabled = true;
    state_.records.clear();
  }
  if (state_.is_attachment_enabled && is_own_standby(partner) && observation.is_replica_current) {
    state_.role = CoordinatorRole::kAttaching;
    count_unhealthy_ticks(true, false);
  }
}

void CoordinatorFailover::run_attaching(const CoordinatorFailoverObservation& observation,
                                        int delay_tick_count) {
  count_unhealthy_ticks(is_own_standby(observation.partner), observation.is_replication_stalled);
  const bool has_timed_out =
      delay_tick_count > 0 && std::max(silent_tick_count_, stalled_tick_count_) >= delay_tick_count;
  if (has_timed_out || observation.command >= OperatorCommand::kContinueAlone) {
    // The standby has no record with which it could be promoted, so this needs no election.
    state_.role = CoordinatorRole::kAlone;
  } else if (environment_.has_standby_all_commits()) {
    state_.role = CoordinatorRole::kPrimary;
    append_record(observation);
  }
}

void CoordinatorFailover::run_primary(const CoordinatorFailoverObservation& observation,
                                      int delay_tick_count) {
  const std::optional<PartnerStatus>& partner = observation.partner;
  // A promoted standby whose disk the data nodes have rejected never serves.
  is_superseded_ |= partner && partner->state.own_name == state_.standby_name &&
                    partner->state.role != CoordinatorRole::kStandby &&
                    partner->history_state != HistoryState::kOutdated;
  count_unhealthy_ticks(is_own_standby(partner), observation.is_replication_stalled);
  if (!is_election_due(observation, delay_tick_count)) {
    abandon_election();
    if (partner && is_own_standby(partner) && !observation.is_standby_suspect)
      renew_records(observation, *partner);
  } else if (run_election(Candidate::kCoordinator, observation)) {
    state_.role = CoordinatorRole::kAlone;
    state_.is_attachment_enabled = observation.command < OperatorCommand::kContinueAlone;
  }
}

void CoordinatorFailover::count_failed_ticks(const CoordinatorFailoverObservation& observation) {
  if (observation.partner) is_partner_disk_hanging_ = observation.partner->is_disk_hanging;
  const bool has_failed =
      has_heard_partner_ && (is_partner_disk_hanging_ || observation.is_partner_port_closed);
  failed_tick_count_ = has_failed ? failed_tick_count_ + 1 : 0;
  // If both servers share the hanging storage, this flush blocks, and so suspends the count.
  if (is_partner_disk_hanging_ && failed_tick_count_ % kDiskProbeTickCount == 1)
    environment_.store_state(state_);
}

void CoordinatorFailover::run_standby(const CoordinatorFailoverObservation& observation,
                                      CoordinatorFailoverDelays delays) {
  const std::optional<PartnerStatus>& partner = observation.partner;
  const bool is_own_coordinator = partner && partner->state.standby_name == state_.own_name &&
                                  partner->history_state != HistoryState::kOutdated;
  count_unhealthy_ticks(is_own_coordinator, observation.is_partner_isolated);
  if (observation.is_partner_shut_down) has_heard_partner_ = false;
  // The WAL that an old disk has written since its start would hide the commits that both lack.
  if (observation.has_followed_old_disk) state_.records.clear();
  // The state of an old disk must not replace the record with which this server can take over.
  if (partner && is_own_coordinator && partner->history_state == HistoryState::kConfirmed) {
    state_.records.clear();
    if (partner->state.role == CoordinatorRole::kPrimary && !partner->state.records.empty()) {
      state_.records.push_back(partner->state.records.back());
    }
  }
  count_failed_ticks(observation);
  const bool has_partner_failed = delays.promotion_tick_count > 0 && has_enough_voters() &&
                                  failed_tick_count_ >= delays.get_short_promotion_tick_count();
  if (!has_partner_failed && !is_election_due(observation, delays.promotion_tick_count)) {
    abandon_election();
  } else if (run_election(Candidate::kStandby, observation)) {
    state_.role = CoordinatorRole::kPromoting;
  }
}

void CoordinatorFailover::renew_records(const CoordinatorFailoverObservation& observation,
                                        const PartnerStatus& standby) {
  std::vector<ElectionRecord>& records = state_.records;
  if (records.empty()) return append_record(observation);
  if (standby.state.records.empty() || standby.state.records[0].id != records.back().id) return;
  records.erase(records.begin(), records.end() - 1);
  // The votes of an abandoned election could block the next one. A restart may hide such votes.
  const bool may_have_votes = records[0].id == contested_election_id_ ||
                              records[0].id == standby.contested_election_id ||
                              recorded_connection_count_ != observation.connection_count;
  if (may_have_votes || records[0].voters != observation.voters) append_record(observation);
}

void CoordinatorFailover::append_record(const CoordinatorFailoverObservation& observation) {
  state_.records.push_back({environment_.generate_election_id(), observation.voters});
  recorded_connection_count_ = observation.connection_count;
}

bool CoordinatorFailover::is_own_standby(const std::optional<PartnerStatus>& partner) const {
  return partner && partner->state.role == CoordinatorRole::kStandby &&
         partner->state.own_name == state_.standby_name;
}

void CoordinatorFailover::count_unhealthy_ticks(bool has_partner_answered,
                                                bool is_partner_stalled) {
  has_heard_partner_ |= has_partner_answered;
  silent_tick_count_ = has_partner_answered ? 0 : silent_tick_count_ + 1;
  stalled_tick_count_ = has_heard_partner_ && is_partner_stalled ? stalled_tick_count_ + 1 : 0;
}

bool CoordinatorFailover::has_enough_voters() const {
  return std::ranges::all_of(state_.records, [](const ElectionRecord& record) {
    return record.voters.size() >= kMinAutomaticVoterCount;
  });
}

bool CoordinatorFailover::may_be_superseded(CoordinatorFailoverDelays delays) const {
  return state_.role == CoordinatorRole::kPrimary && has_enough_voters() &&
         delays.promotion_tick_count > 0 && silent_tick_count_ >= delays.promotion_tick_count;
}

std::string_view CoordinatorFailover::describe_blocked_promotion(
    CoordinatorFailoverDelays delays) const {
  if (state_.role != CoordinatorRole::kStandby ||
      std::max({silent_tick_count_, stalled_tick_count_, failed_tick_count_}) <
          kMinReportedTickCount)
    return {};
  if (state_.records.empty()) return "it is not attached, and may lack commits";
  if (has_lost_election_) return "the data nodes have voted for its coordinator";
  if (election_tick_count_ >= kMinReportedTickCount)
    return "too few data nodes have voted for it; the others are unreachable, have restarted or "
           "reject its disk";
  if (election_tick_count_ > 0) return {};
  if (!has_enough_voters()) return "an automatic election needs 3 data nodes; run mppctl promote";
  if (delays.promotion_tick_count == 0)
    return "mpp.promotion_delay is 0, its replay is blocked, or it is shutting down";
  return {};
}

bool CoordinatorFailover::is_election_due(const CoordinatorFailoverObservation& observation,
                                          int delay_tick_count) const {
  if (observation.command >= OperatorCommand::kContinueAlone) return true;
  // A standby whose recovery was ended by pg_promote() commits nothing until it has won.
  if (state_.role == CoordinatorRole::kStandby && !observation.is_in_recovery) return true;
  // A coordinator reports its isolation only after the network's timeout, so the delay is shorter.
  const int64_t stalled_tick_count =
      state_.role == CoordinatorRole::kStandby ? stalled_tick_count_ * 3 / 2 : stalled_tick_count_;
  return delay_tick_count > 0 && has_enough_voters() &&
         std::max(silent_tick_count_, stalled_tick_count) >=
             int64_t{delay_tick_count} * (has_heard_partner_ ? 1 : kStartupDelayFactor);
}

bool CoordinatorFailover::run_election(Candidate candidate,
                                       const CoordinatorFailoverObservation& observation) {
  if (!state_.records.empty()) running_election_id_ = state_.records.back().id;
  ++election_tick_count_;
  // The other half of the voters may have stored a commit that an old disk lacks. The operator's
  // detachment with two voters is exempt: it supersedes no server, and does not confirm the disk.
  const bool may_win_tie = observation.is_disk_confirmed ||
                           (candidate == Candidate::kCoordinator && !has_enough_voters());
  const ElectionResult result = count_all_votes(candidate, may_win_tie);
  const bool is_forced = observation.command == OperatorCommand::kForceAlone;
  has_lost_election_ = result == ElectionResult::kLost && !is_forced;
  // The partner may have won these voters before their rollback, and committed with other nodes
  // since this disk was confirmed. An unconfirmed disk is checked before it serves.
  const bool has_won =
      result == ElectionResult::kWon ||
      (result == ElectionResult::kWonAfterRestarts &&
       (!observation.is_disk_confirmed || environment_.poll_node_acceptance(candidate)));
  if (has_won) state_.records.clear();
  return has_won || is_forced;
}

void CoordinatorFailover::abandon_election() {
  has_lost_election_ = false;
  election_tick_count_ = 0;
  if (running_election_id_ != 0) contested_election_id_ = std::exchange(running_election_id_, 0);
}

// The standby may have either of the coordinator's records, so the coordinator must win both.
ElectionResult CoordinatorFailover::count_all_votes(Candidate candidate, bool may_win_tie) {
  ElectionResult result =
      state_.records.empty() ? ElectionResult::kUndecided : ElectionResult::kWon;
  for (const ElectionRecord& record : state_.records) {
    const auto replies = environment_.collect_votes(record, candidate);
    result = std::min(result, count_votes(record, replies, candidate, may_win_tie));
  }
  return result;
}

}  // namespace mpp
