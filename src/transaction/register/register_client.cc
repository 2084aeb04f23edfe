#include "transaction/register/register_client.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace mpp {

using enum RegisterRule;

void RegisterClient::handle_connect(NodeIndex node_index) {
  send_next_request(node_index, peers_[node_index] = {});
}

void RegisterClient::handle_reply(NodeIndex node_index, RegisterReply reply) {
  Peer& peer = peers_.at(node_index);
  const RegisterRequest request = std::exchange(peer.pending_request, {}).value();
  // The promise of an earlier term may still be bound to this connection.
  const bool holds_promise = reply.holds_promise && reply.promised_term == term_;
  const bool is_new_promise = request.kind == RegisterRequestKind::kPromise && holds_promise;
  if (is_enforced(kReadAfterPromise) || phase_ != RegisterPhase::kElecting ||
      peer.promise.first_round == 0)
    peer.reply = std::move(reply);
  peer.reply_round = peer.pending_round;
  if (is_new_promise && phase_ != RegisterPhase::kObserving) {
    peer.promise = {environment_.allocate_round_number()};
    begin_round();
    return;
  }
  if (holds_promise) {
    peer.promise.last_round = peer.reply_round;
  } else if (is_enforced(kReadAfterPromise) || phase_ != RegisterPhase::kElecting) {
    peer.promise = {};
  }
  if (phase_ == RegisterPhase::kElecting) count_election(peer.reply_round);
  count_confirmation(peer.reply_round);
  advance_publication();
  send_requests();
}

void RegisterClient::handle_standby_reply(size_t standby_index, uint64_t token,
                                          uint64_t round_number) {
  if (phase_ != RegisterPhase::kActing || standby_index >= standbys_.size()) return;
  Standby& standby = standbys_[standby_index];
  const bool is_new = std::exchange(standby.token, token) != token;
  if (token == 0) {
    standby.promise = {};
  } else if (is_new && (is_enforced(kDistrustReconnectedStandby) || confirmed_round_ == 0)) {
    standby.promise = {environment_.allocate_round_number()};
    begin_round();
  } else {
    standby.promise = {std::max<uint64_t>(standby.promise.first_round, 1), round_number};
    count_confirmation(round_number);
    send_requests();
  }
}

uint64_t RegisterClient::begin_round() {
  round_ = environment_.allocate_round_number();
  count_confirmation(round_);
  send_requests();
  return round_;
}

RegisterSurvey RegisterClient::survey_voters(uint64_t round_number) const {
  return survey_peers(
      [&](const Peer& peer) { return peer.reply && peer.reply_round >= round_number; });
}

std::optional<WalPosition> RegisterClient::find_latest_position(uint64_t round_number) const {
  const RegisterSurvey survey = survey_voters(round_number);
  const bool is_conclusive =
      survey.quorum == ElectionQuorum::kCurrentMajority || !is_enforced(kStandbyReadNeedsMajority);
  if (!is_conclusive || survey.record.term == 0) return std::nullopt;
  return survey.record.position;
}

void RegisterClient::begin_election(uint64_t term, bool may_cold_start) {
  stop_acting();
  phase_ = RegisterPhase::kElecting;
  term_ = term;
  may_cold_start_ = may_cold_start;
  begin_round();
}

void RegisterClient::stop_acting() {
  phase_ = RegisterPhase::kObserving;
  term_ = 0;
  for (Peer& peer : std::views::values(peers_)) peer.promise = {};
  std::ranges::fill(standbys_, Standby());
}

void RegisterClient::force_victory() {
  RegisterSurvey survey = survey_voters();
  if (phase_ != RegisterPhase::kElecting || !survey.has_record_position || survey.objecting_node)
    return;
  RegisterRecord& record = survey.record;
  record.voters = record.list_all_voters();
  record.next_voters.clear();
  std::erase_if(record.voters, [&](NodeIndex index) {
    return !peers_.contains(index) || peers_.at(index).promise.first_round == 0;
  });
  begin_acting(std::move(record), environment_.allocate_round_number());
}

void RegisterClient::resume_term(RegisterRecord record) {
  stop_acting();
  phase_ = RegisterPhase::kActing;
  term_ = record.term;
  issue_record(record_ = std::move(record));
  begin_round();
}

void RegisterClient::publish_position(WalPosition position) {
  latest_position_ = position;
  if (!is_enforced(kPublishBeforeRelease)) published_position_ = position;
  advance_publication();
  send_requests();
}

void RegisterClient::change_voters(const VoterSet& voters) {
  if (phase_ != RegisterPhase::kActing || !is_record_published_ || !record_.next_voters.empty() ||
      voters == record_.voters ||
      2 * count_peers(voters, [&](const Peer& peer) { return is_admitted(peer.promise); }) <=
          voters.size())
    return;
  RegisterRecord record = record_;
  (is_enforced(kJointChange) ? record.next_voters : record.voters) = voters;
  issue_record(std::move(record));
  send_requests();
}

bool RegisterClient::can_publish() const {
  return phase_ == RegisterPhase::kActing &&
         has_half([&](const Peer& peer) { return is_admitted(peer.promise); });
}

bool RegisterClient::is_admitted(NodeIndex node_index) const {
  const auto entry = peers_.find(node_index);
  return entry != peers_.end() && is_admitted(entry->second.promise);
}

uint64_t RegisterClient::get_admitted_token(size_t standby_index) const {
  return standby_index < standbys_.size() && is_admitted(standbys_[standby_index].promise)
             ? standbys_[standby_index].token
             : 0;
}

const RegisterReply* RegisterClient::find_reply(NodeIndex node_index) const {
  const auto entry = peers_.find(node_index);
  return entry != peers_.end() && entry->second.reply ? &*entry->second.reply : nullptr;
}

// A peer may have promised with an old disk, which has lost a higher promise. It counts only after
// the other peers have shown that no such term had been won by then.
bool RegisterClient::is_admitted(const Promise& promise) const {
  return phase_ == RegisterPhase::kActing && promise.first_round != 0 &&
         (promise.first_round < confirmed_round_ || !is_enforced(kAdmitAfterRound));
}

// A record from before the voter's restart does not make it current.
bool RegisterClient::has_stored_record(const Peer& peer) const {
  return peer.reply && peer.reply->is_current && peer.reply->record.term == record_.term &&
         peer.reply->record.sequence_number == record_.sequence_number;
}

bool RegisterClient::has_wal_position(WalPosition position) const {
  if (!is_enforced(kCompareHistory) && !history_.epoch_ends.empty())
    return position.lsn <= history_.epoch_ends.back().lsn;
  return history_.contains(position) || !is_enforced(kCheckWal);
}

size_t RegisterClient::count_peers(const VoterSet& voters, const PeerPredicate& is_counted) const {
  return std::ranges::count_if(voters, [&](NodeIndex index) {
    const auto entry = peers_.find(index);
    return entry != peers_.end() && is_counted(entry->second);
  });
}

bool RegisterClient::has_half(const PeerPredicate& is_counted) const {
  const auto is_met = [&](const VoterSet& voters) {
    const size_t count = count_peers(voters, is_counted);
    return 2 * count >= voters.size() || (count > 0 && !is_enforced(kCommitNeedsHalf));
  };
  return is_met(record_.voters) && is_met(record_.next_voters);
}

RegisterSurvey RegisterClient::survey_peers(const PeerPredicate& is_counted) const {
  RegisterSurvey survey{.record = {.voters = options_.initial_voters}};
  for (const auto& [index, peer] : peers_) {
    if (!is_counted(peer)) continue;
    if (peer.reply->record.is_later_than(survey.record)) survey.record = peer.reply->record;
    if (!has_wal_position(peer.reply->known_position)) survey.objecting_node = index;
    survey.highest_term = std::max(survey.highest_term, peer.reply->promised_term);
  }
  survey.has_record_position = has_wal_position(survey.record.position);
  const auto is_current = [&](const Peer& peer) {
    return is_counted(peer) &&
           (peer.reply->is_current || !is_enforced(kDistrustRestartedVoter) ||
            (options_.is_upgrade && survey.record.term == 0 && peer.reply->is_activated));
  };
  const auto get_quorum = [&](const VoterSet& voters) {
    if (voters.empty() || 2 * count_peers(voters, is_current) > voters.size())
      return ElectionQuorum::kCurrentMajority;
    const size_t required_count =
        is_enforced(kColdStartNeedsAll) ? voters.size() : voters.size() / 2 + 1;
    return count_peers(voters, is_counted) >= required_count ? ElectionQuorum::kColdStart
                                                             : ElectionQuorum::kNone;
  };
  if (!survey.record.list_all_voters().empty()) {
    survey.quorum =
        std::min(get_quorum(survey.record.voters), get_quorum(survey.record.next_voters));
  }
  return survey;
}

// The counted voters all held the promise, and their records, when the round began. A record that
// came with a promise would not show that: its voter may have been rolled back before the next one
// promised, and have stored a commit of the previous term since.
void RegisterClient::count_election(uint64_t round_number) {
  const RegisterSurvey survey = survey_peers([&](const Peer& peer) {
    return is_enforced(kReadAfterPromise) ? peer.promise.covers(round_number)
                                          : peer.promise.first_round != 0;
  });
  if (survey.can_win() && (may_cold_start_ || survey.quorum == ElectionQuorum::kCurrentMajority))
    begin_acting(survey.record, round_number);
}

void RegisterClient::begin_acting(RegisterRecord record, uint64_t round_number) {
  phase_ = RegisterPhase::kActing;
  confirmed_round_ = std::max(confirmed_round_, round_number);
  record.term = term_;
  record.cluster_id = options_.cluster_id;
  issue_record(std::move(record));
  advance_publication();
  send_requests();
}

void RegisterClient::count_confirmation(uint64_t round_number) {
  if (phase_ != RegisterPhase::kActing || round_number <= confirmed_round_) return;
  const auto has_answered = [&](const Promise& promise) {
    return is_admitted(promise) && promise.last_round >= round_number;
  };
  const size_t standby_count = std::ranges::count_if(standbys_, has_answered, &Standby::promise);
  if (standby_count == standbys_.size() ||
      (standby_count > 0 && !is_enforced(kConfirmWithAllStandbys)) ||
      has_half([&](const Peer& peer) { return has_answered(peer.promise); }))
    confirmed_round_ = round_number;
}

void RegisterClient::issue_record(RegisterRecord record) {
  record.sequence_number = record_.sequence_number + 1;
  record.position = latest_position_.value_or(record.position);
  record_ = std::move(record);
  is_record_published_ = false;
  environment_.note_issued_record(record_);
}

// A record is issued only after the previous one is published, which groups concurrent commits.
void RegisterClient::advance_publication() {
  while (phase_ == RegisterPhase::kActing) {
    is_record_published_ =
        is_record_published_ || has_half([&](const Peer& peer) { return has_stored_record(peer); });
    if (!is_record_published_) return;
    published_position_ = record_.position;
    if (record_.next_voters.empty() &&
        record_.position == latest_position_.value_or(record_.position))
      return;
    RegisterRecord record = record_;
    if (!record.next_voters.empty()) record.voters = std::exchange(record.next_voters, {});
    issue_record(std::move(record));
  }
}

void RegisterClient::send_next_request(NodeIndex node_index, Peer& peer) {
  if (peer.pending_request) return;
  const bool may_repeat_term = phase_ == RegisterPhase::kActing || !is_enforced(kStrictPromise);
  const auto is_listed = [&](const VoterSet& voters) {
    return std::ranges::binary_search(voters, node_index);
  };
  RegisterRequest request;
  if (peer.reply && phase_ != RegisterPhase::kObserving && peer.promise.first_round == 0 &&
      peer.reply->promised_term < term_ + (may_repeat_term ? 1 : 0)) {
    request = {.kind = RegisterRequestKind::kPromise, .term = term_, .is_acting = may_repeat_term};
  } else if (is_admitted(peer.promise) && !has_stored_record(peer) &&
             (is_listed(record_.voters) || is_listed(record_.next_voters))) {
    request = {.kind = RegisterRequestKind::kStore, .record = record_};
  } else if (peer.reply && peer.reply_round >= round_) {
    return;
  }
  peer.pending_round = round_;
  environment_.send_request(node_index, peer.pending_request.emplace(std::move(request)));
}

void RegisterClient::send_requests() {
  for (auto& [index, peer] : peers_) send_next_request(index, peer);
}

}  // namespace mpp
