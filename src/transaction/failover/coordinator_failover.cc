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

void CoordinatorFailover::run_tick(const CoordinatorFailoverObservation& observation,
                                   CoordinatorFailoverDelays delays) {
  const CoordinatorState previous_state = state_;
  unconfirmed_tick_count_ = observation.is_confirmed ? 0 : unconfirmed_tick_count_ + 1;
  election_request_ = observation.command == OperatorCommand::kForceAlone
                          ? ElectionRequest::kForced
                          : ElectionRequest::kIfVacant;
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

PartnerStatus CoordinatorFailover::get_status() const {
  return {state_, state_.role == CoordinatorRole::kStandby &&
                      election_request_ > ElectionRequest::kObserve};
}

void CoordinatorFailover::run_alone(const CoordinatorFailoverObservation& observation) {
  state_.records.clear();
  const std::optional<PartnerStatus>& partner = observation.partner;
  if (observation.command >= OperatorCommand::kContinueAlone) {
    state_.is_attachment_enabled = false;
  } else if (observation.command == OperatorCommand::kAttach && partner &&
             partner->state.role == CoordinatorRole::kStandby) {
    state_.standby_name = partner->state.own_name;
    state_.is_attachment_enabled = true;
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
    state_.role = CoordinatorRole::kAlone;
  } else if (observation.has_standby_all_commits) {
    state_.role = CoordinatorRole::kPrimary;
    state_.records = {{environment_.generate_election_id(), observation.voters}};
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
  // A silent standby may have replaced this server, which voters with old disks would not tell.
  if (!is_own_standby(partner) && !is_step_due(observation, delay_tick_count))
    election_request_ = ElectionRequest::kIfCurrent;
  // A detachment is always safe, because a standby that lacks a position cannot win. Without the
  // voters, it would only give up a standby that may reach them.
  if (is_step_due(observation, delay_tick_count) &&
      (observation.is_confirmed || observation.command == OperatorCommand::kForceAlone)) {
    state_.role = CoordinatorRole::kAlone;
    state_.is_attachment_enabled = observation.command < OperatorCommand::kContinueAlone;
    state_.records.clear();
  } else if (observation.is_confirmed &&
             (state_.records.size() != 1 || state_.records[0].voters != observation.voters)) {
    state_.records = {{environment_.generate_election_id(), observation.voters}};
  }
}

void CoordinatorFailover::count_failed_ticks(const CoordinatorFailoverObservation& observation) {
  if (observation.partner) {
    is_partner_disk_hanging_ = observation.partner->is_disk_hanging;
    is_partner_degraded_ = !observation.partner->lost_majority.empty();
  }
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
  if (observation.has_won) {
    state_.role = CoordinatorRole::kPromoting;
    state_.records.clear();
  } else if (observation.command == OperatorCommand::kForceAlone) {
    election_request_ = ElectionRequest::kForced;
  } else if (!state_.records.empty() &&
             (has_partner_failed || is_step_due(observation, delays.promotion_tick_count))) {
    election_request_ = ElectionRequest::kAtOnce;
  } else if (is_partner_probably_lost(delays.promotion_tick_count)) {
    election_request_ = ElectionRequest::kIfVacant;
  } else {
    election_request_ = is_partner_degraded_ ? ElectionRequest::kObserve : ElectionRequest::kNone;
  }
  election_tick_count_ =
      election_request_ > ElectionRequest::kObserve ? election_tick_count_ + 1 : 0;
}

// The election then begins only if the voters do not hear the coordinator either, so a cut between
// the two servers promotes nobody.
bool CoordinatorFailover::is_partner_probably_lost(int promotion_tick_count) const {
  constexpr int kSilenceDivisor = 3;
  constexpr int kClosedPortDivisor = 12;
  return promotion_tick_count > 0 && has_enough_voters() && has_heard_partner_ &&
         (silent_tick_count_ * kSilenceDivisor >= promotion_tick_count ||
          (!is_partner_disk_hanging_ &&
           failed_tick_count_ * kClosedPortDivisor >= promotion_tick_count));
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
  return !state_.records.empty() && state_.records.back().voters.size() >= kMinAutomaticVoterCount;
}

bool CoordinatorFailover::may_be_superseded(CoordinatorFailoverDelays delays) const {
  return state_.role == CoordinatorRole::kPrimary && has_enough_voters() &&
         delays.promotion_tick_count > 0 &&
         std::min(silent_tick_count_, unconfirmed_tick_count_) >= delays.promotion_tick_count;
}

std::string_view CoordinatorFailover::describe_blocked_promotion(
    CoordinatorFailoverDelays delays) const {
  if (state_.role != CoordinatorRole::kStandby ||
      std::max({silent_tick_count_, stalled_tick_count_, failed_tick_count_}) <
          kMinReportedTickCount)
    return {};
  if (state_.records.empty()) return "it is not attached, and may lack commits";
  if (election_tick_count_ >= kMinReportedTickCount)
    return "too few data nodes answer as voters, or it lacks commits";
  if (election_tick_count_ > 0) return {};
  if (!has_enough_voters()) return "an automatic election needs 3 voters; run mppctl promote";
  if (delays.promotion_tick_count == 0)
    return "mpp.promotion_delay is 0, its replay is blocked, or it is shutting down";
  return {};
}

bool CoordinatorFailover::is_step_due(const CoordinatorFailoverObservation& observation,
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

}  // namespace mpp
