#include "coordinator/failover/register_driver.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "common/log.h"
#include "coordinator/cluster/shared/register_state.h"
#include "coordinator/failover/read_confirmation.h"
#include "engine/control/voter_choice.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "replication/walreceiver.h"
}

namespace mpp {
namespace {

using namespace std::chrono_literals;

constexpr int kHeartbeatTickCount = 4;
// A standby keeps its connections for this long after their last use.
constexpr auto kIdleTimeout = 2s;
// A coordinator's new connections are usually admitted within this time, without an election.
constexpr auto kAdmissionTimeout = 250ms;
// The nodes that are up have answered by then.
constexpr auto kForcedElectionDelay = 1500ms;

void count_time(std::chrono::milliseconds& duration, bool is_condition_true) {
  duration = is_condition_true ? duration + kTickInterval : 0ms;
}

VoterSet list_indexes(const std::vector<ClusterNode>& nodes) {
  VoterSet indexes(nodes.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

// A forced election may miss the voters with the highest term. The clock makes it win later ones.
uint64_t choose_term(const RegisterSurvey& survey) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return std::max<uint64_t>(survey.highest_term + 1, now / 1ms);
}

}  // namespace

void RegisterDriver::run_tick(ElectionRequest request) {
  RegisterState& state = get_register_state();
  link_.run_tick(kTickInterval);
  if (request <= ElectionRequest::kObserve) abandon_term();
  count_time(idle_time_, request == ElectionRequest::kNone &&
                             !(RecoveryInProgress() && is_commit_position_requested()));
  if (idle_time_ < kIdleTimeout) refresh_cluster();
  can_win_ = false;
  missing_position_.reset();
  if (idle_time_ >= kIdleTimeout || !cluster_) return connect_nodes({});
  const RegisterSurvey survey = link_.lock_client()->survey_voters();
  RegisterRecord record;
  bool is_acting = false;
  bool is_refused = false;
  {
    const auto client = link_.lock_client();
    is_acting = client->get_phase() == RegisterPhase::kActing;
    record = is_acting ? client->get_record() : survey.record;
    is_refused = survey.highest_term > record.term;
    count_time(unconfirmed_time_,
               !state.can_publish || client->get_confirmed_round() < heartbeat_round_);
    // One slow round must not restart the count.
    if (++tick_count_ % kHeartbeatTickCount == 0 || !state.can_publish) {
      const uint64_t round_number = client->begin_round();
      if (client->get_confirmed_round() >= heartbeat_round_) heartbeat_round_ = round_number;
    }
  }
  state.has_won = state.has_won || (is_acting && epoch_id_ != 0);
  count_time(blocked_time_, !state.can_publish || is_refused);
  count_time(forced_time_, request == ElectionRequest::kForced && !state.can_publish);
  VoterSet missing_nodes;
  if (is_acting && blocked_time_ < kAdmissionTimeout) {
    update_voters(record);
  } else {
    connect_nodes(list_indexes(cluster_->known_nodes));
    missing_nodes = list_missing_nodes(survey);
    note_missing_position(survey);
    count_time(cold_start_time_, survey.quorum == ElectionQuorum::kColdStart);
    can_win_ = survey.quorum == ElectionQuorum::kCurrentMajority ||
               (survey.quorum == ElectionQuorum::kColdStart && missing_nodes.empty());
    run_election(request, survey);
    can_win_ = can_win_ && survey.can_win() && !has_objection();
  }
  if (RecoveryInProgress()) confirm_standby_reads();
  report_status(record, missing_nodes);
}

bool RegisterDriver::can_replace_partner(const std::vector<Voter>& nodes) {
  const auto client = link_.lock_client();
  const size_t reached_count = std::ranges::count_if(endpoints_, [&](const auto& entry) {
    return client->find_reply(entry.first) != nullptr &&
           std::ranges::count(nodes, Voter{entry.second.host, entry.second.port}) > 0;
  });
  return 2 * reached_count > nodes.size() &&
         client->survey_voters().quorum != ElectionQuorum::kNone;
}

// Between the end of recovery and the new epoch, the files do not show where the WAL has ended.
void RegisterDriver::refresh_cluster() {
  const RegisterState& state = get_register_state();
  const bool is_in_recovery = RecoveryInProgress();
  const uint64_t layout_count = state.layout_count;
  if (!is_in_recovery && (state.epoch_position == 0 ||
                          (epoch_id_ != 0 && layout_count == layout_count_ && state.can_publish)))
    return;
  std::optional<StoredCluster> cluster;
  try {
    cluster = read_stored_cluster();
  } catch (const Error&) {
    // The next tick reads the files again. The dispatcher and StandbyFileCheck report damage.
  }
  if (!cluster || is_in_recovery != RecoveryInProgress()) return;
  cluster_ = std::move(cluster);
  layout_count_ = layout_count;
  if (!is_in_recovery) epoch_id_ = cluster_->history.epoch_ends.back().epoch_id;
  for (const NodeIndex index : list_indexes(cluster_->known_nodes)) {
    const ClusterNode& node = cluster_->known_nodes[index];
    if (node.port != 0)
      endpoints_[index] = {node.name.empty() ? node.host : node.name, node.host, node.port};
  }
  const auto client = link_.lock_client();
  client->set_options(cluster_->options);
  client->set_wal_history(cluster_->history);
}

void RegisterDriver::connect_nodes(const VoterSet& nodes) {
  const VoterSet voters = link_.lock_client()->get_record().list_all_voters();
  std::map<NodeIndex, Endpoint> endpoints = endpoints_;
  std::erase_if(endpoints, [&](const auto& entry) {
    return nodes.empty() || (!std::ranges::binary_search(nodes, entry.first) &&
                             !std::ranges::binary_search(voters, entry.first));
  });
  link_.set_nodes(std::move(endpoints), cluster_ ? cluster_->options.cluster_id : 0);
}

// The voters would keep another server from its election while they hear these connections.
void RegisterDriver::abandon_term() {
  if (link_.lock_client()->get_phase() == RegisterPhase::kObserving) return;
  link_.lock_client()->stop_acting();
  connect_nodes({});
}

// Half of the voters may have old disks in a cold start, from before a resize that has added
// others. So it awaits those too, and gives every other node time to object.
VoterSet RegisterDriver::list_missing_nodes(const RegisterSurvey& survey) {
  const VoterSet voters = survey.record.list_all_voters();
  const VoterSet all_nodes = list_indexes(cluster_->known_nodes);
  VoterSet nodes;
  if (survey.quorum == ElectionQuorum::kColdStart && cold_start_time_ < get_peer_timeout()) {
    nodes = all_nodes;
  } else {
    std::ranges::set_union(
        voters,
        choose_voters(cluster_->known_nodes, voters, all_nodes, get_max_voter_count(*cluster_)),
        std::back_inserter(nodes));
  }
  const auto client = link_.lock_client();
  std::erase_if(nodes, [&](NodeIndex index) { return client->find_reply(index) != nullptr; });
  return nodes;
}

// A node's objection stays true when that node stops.
void RegisterDriver::note_missing_position(const RegisterSurvey& survey) {
  if (const auto client = link_.lock_client();
      survey.objecting_node && client->find_reply(*survey.objecting_node) != nullptr) {
    objected_position_ = client->find_reply(*survey.objecting_node)->known_position;
    objecting_node_ = *survey.objecting_node;
  }
  std::optional<NodeIndex> source;
  if (has_objection()) {
    missing_position_ = objected_position_;
    source = objecting_node_;
  } else if (!survey.has_record_position &&
             (survey.quorum != ElectionQuorum::kNone || forced_time_ >= kForcedElectionDelay)) {
    missing_position_ = survey.record.position;
    source = survey.record_node;
  }
  if (!source || epoch_id_ == 0) return;
  reject_history(fmt::format(
      "the coordinator's disk is an old copy: it lacks the WAL up to {:X}/{:X}, which data node "
      "\"{}\" has seen",
      missing_position_->lsn >> 32, static_cast<uint32_t>(missing_position_->lsn),
      endpoints_[*source].name));
}

void RegisterDriver::run_election(ElectionRequest request, const RegisterSurvey& survey) {
  const bool is_occupied = !link_.list_occupied_nodes().empty();
  count_time(election_time_, link_.lock_client()->get_phase() == RegisterPhase::kElecting);
  // A standby's replay would never reach the position of a coordinator that keeps committing.
  const bool may_replay_position =
      RecoveryInProgress() && survey.record.position.lsn > GetXLogReplayRecPtr(nullptr) &&
      survey.record.position.lsn <= GetWalRcvFlushRecPtr(nullptr, nullptr);
  const bool is_forced = forced_time_ >= kForcedElectionDelay;
  if (election_time_ >= get_peer_timeout() && !may_replay_position) return abandon_term();
  const auto client = link_.lock_client();
  if (client->get_phase() == RegisterPhase::kElecting) {
    if (is_forced && election_time_ >= kAdmissionTimeout) client->force_victory();
  } else if (request > ElectionRequest::kObserve && (can_win_ || is_forced) &&
             (request > ElectionRequest::kIfVacant || !is_occupied) &&
             (request > ElectionRequest::kIfCurrent ||
              survey.quorum == ElectionQuorum::kCurrentMajority) &&
             ((survey.has_record_position && !has_objection()) || may_replay_position)) {
    client->begin_election(choose_term(survey), survey.quorum == ElectionQuorum::kColdStart);
  }
}

// A node becomes a voter only when it answers and holds replicas, so that no cold start waits for
// one whose addition has failed.
void RegisterDriver::update_voters(const RegisterRecord& record) {
  const size_t max_count = get_max_voter_count(*cluster_);
  const std::vector<ClusterNode>& nodes = cluster_->layout_nodes;
  VoterSet candidates = cluster_->nodes_with_replicas;
  const bool is_complete =
      choose_voters(nodes, record.voters, candidates, max_count) == record.voters;
  connect_nodes(is_complete && !record.voters.empty() ? record.voters : list_indexes(nodes));
  if (is_complete || epoch_id_ == 0) return;
  const auto client = link_.lock_client();
  VoterSet voters = record.voters;
  const auto is_silent = [&](NodeIndex index) { return !client->is_admitted(index); };
  std::erase_if(candidates, is_silent);
  if (voters.size() > max_count) std::erase_if(voters, is_silent);
  client->change_voters(choose_voters(nodes, voters, candidates, max_count));
}

// While its coordinator is silent, the voters tell a standby which position its reads need.
void RegisterDriver::confirm_standby_reads() {
  if (!is_commit_position_requested() || is_commit_position_recent()) {
    read_round_ = 0;
    return;
  }
  const auto client = link_.lock_client();
  if (read_round_ != 0) {
    const std::optional<WalPosition> position = client->find_latest_position(read_round_);
    if (!position) return;
    if (cluster_->history.contains(*position) && !has_objection())
      report_no_later_commit(read_round_);
  }
  read_round_ = client->begin_round();
}

void RegisterDriver::report_status(const RegisterRecord& record, const VoterSet& missing_nodes) {
  constexpr size_t kMaxNameCount = 8;
  RegisterState& state = get_register_state();
  const auto list_names = [&](const VoterSet& nodes) {
    std::vector<std::string> names;
    for (const NodeIndex index : nodes | std::views::take(kMaxNameCount))
      names.push_back(endpoints_.contains(index) ? endpoints_[index].name : std::to_string(index));
    if (nodes.size() > kMaxNameCount)
      names.push_back(fmt::format("and {} more", nodes.size() - kMaxNameCount));
    return fmt::to_string(fmt::join(names, ", "));
  };
  VoterStatus status{.voters = record.list_all_voters(),
                     .missing_names = list_names(missing_nodes)};
  voters_.clear();
  lost_voters_.clear();
  for (const NodeIndex index : status.voters) {
    if (link_.lock_client()->is_admitted(index)) status.admitted_voters.push_back(index);
    if (!endpoints_.contains(index)) continue;
    voters_.push_back({endpoints_[index].host, endpoints_[index].port});
    if (!state.can_publish && std::ranges::binary_search(missing_nodes, index))
      lost_voters_.push_back(voters_.back());
  }
  const VoterStatus previous = state.voter_status.read_value();
  if (status == previous) return;
  if (state.has_won && status.voters != previous.voters)
    write_log(fmt::format("the voters are: {}", list_names(status.voters)));
  state.voter_status.write_value(status);
}

}  // namespace mpp
