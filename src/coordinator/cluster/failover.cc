#include "coordinator/cluster/failover.h"

#include <asio/post.hpp>

#include <algorithm>
#include <limits>

#include "common/fault_point.h"
#include "common/log.h"
#include "coordinator/cluster/standby.h"
#include "host/error_boundary.h"
#include "host/settings.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
}

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kTickInterval{50};
// These three are multiples of mpp.failover_delay. When a cluster starts, a primary may need longer
// than its mirror. A mirror that is promoted replays its WAL, and then reopens its port.
constexpr int kStartDelayFactor = 5;
constexpr int kReplayDelayFactor = 15;
constexpr int kReopenDelayFactor = 2;
// The time for another attempt to reach the primary, and within which a healthy mirror answers.
constexpr int kConnectTickCount = 10;
constexpr int kUnlimitedTickCount = std::numeric_limits<int>::max();

}  // namespace

FailoverController::FailoverController(TcpMesh& mesh, Callbacks callbacks)
    : mesh_(mesh),
      callbacks_(std::move(callbacks)),
      delay_tick_count_(static_cast<int>(get_failover_delay() / kTickInterval)),
      pairs_(get_mirrors().size()),
      timer_(mesh.get_io_context()) {
  for (NodeIndex index = 0; index < pairs_.size(); ++index) {
    Pair& pair = pairs_[index];
    pair.record = get_node_status(index).pair_record;
    pair.set_remaining_ticks(kStartDelayFactor * delay_tick_count_);
    get_node_status(index).may_fail_over = pair.record.is_synchronized;
    mesh_.set_peer_term(index, pair.record.term);
  }
  schedule_tick();
}

void FailoverController::schedule_tick() {
  timer_.expires_after(kTickInterval);
  timer_.async_wait([this](const asio::error_code& error) {
    if (error) return;
    for (NodeIndex index = 0; index < pairs_.size(); ++index) {
      Pair& pair = pairs_[index];
      if (pair.is_active || pair.next_record || !pair.record.is_synchronized) continue;
      if (pair.tick_limit == kUnlimitedTickCount) continue;
      if (++pair.tick_count >= pair.tick_limit) switch_server(index);
    }
    schedule_tick();
  });
}

void FailoverController::switch_server(NodeIndex node_index) {
  Pair& pair = pairs_[node_index];
  if (pair.is_trying_mirror && !pair.has_reached_mirror) {
    get_node_status(node_index).may_fail_over = false;
  }
  mesh_.set_peer_term(node_index, pair.record.term + (pair.is_trying_mirror ? 0 : 1));
  pair.is_trying_mirror = !pair.is_trying_mirror;
  pair.tick_count = 0;
  pair.set_remaining_ticks(
      std::max(pair.is_trying_mirror ? delay_tick_count_ : 0, kConnectTickCount));
}

std::optional<GetNodeState> FailoverController::handle_connect(NodeIndex node_index) {
  Pair& pair = pairs_[node_index];
  if (!pair.is_trying_mirror) {
    // A primary that answers gets the whole delay for its handshake.
    if (pair.tick_limit == kConnectTickCount) pair.set_remaining_ticks(delay_tick_count_);
    return GetNodeState{};
  }
  // The record may never take effect, and the server may be the mirror of a promoted standby by
  // now.
  if (pair.next_record) return std::nullopt;
  // If the mirror was unreachable too, the coordinator itself may have been cut off until now.
  if (!std::exchange(pair.has_reached_mirror, true) && pair.tick_count > kConnectTickCount) {
    pair.set_remaining_ticks(0);
    return std::nullopt;
  }
  pair.set_remaining_ticks(kReplayDelayFactor * delay_tick_count_);
  return GetNodeState{.may_promote = true};
}

void FailoverController::handle_disconnect(NodeIndex node_index) {
  Pair& pair = pairs_[node_index];
  pair.catch_up_request_id = 0;
  if (std::exchange(pair.is_active, false)) {
    pair.tick_count = 0;
    pair.set_remaining_ticks(mesh_.has_timed_out(node_index) ? 0 : delay_tick_count_);
  } else if (pair.is_trying_mirror || pair.tick_limit == kUnlimitedTickCount) {
    pair.limit_remaining_ticks(kReopenDelayFactor * delay_tick_count_);
  }
}

void FailoverController::handle_refusal(NodeIndex node_index, bool is_coordinator_at_fault) {
  Pair& pair = pairs_[node_index];
  if (is_coordinator_at_fault || pair.is_trying_mirror) {
    get_node_status(node_index).may_fail_over = false;
  }
  if (is_coordinator_at_fault) {
    pair.tick_limit = kUnlimitedTickCount;
  } else {
    pair.limit_remaining_ticks(delay_tick_count_);
  }
}

bool FailoverController::accept_server(NodeIndex node_index) {
  Pair& pair = pairs_[node_index];
  if (!pair.is_trying_mirror) return true;
  if (!pair.next_record) propose_record(node_index, {pair.record.term + 1U, false});
  return false;
}

void FailoverController::handle_activation(NodeIndex node_index) {
  Pair& pair = pairs_[node_index];
  pair.is_active = true;
  pair.has_reached_mirror = false;
  get_node_status(node_index).may_fail_over = pair.record.is_synchronized;
  send_configuration(node_index);
}

bool FailoverController::handle_message(NodeIndex node_index, const ControlMessage& control) {
  Pair& pair = pairs_[node_index];
  if (control.request_id != 0 && control.request_id == pair.catch_up_request_id) {
    pair.catch_up_request_id = 0;
    if (std::holds_alternative<EmptyReply>(control.body)) {
      propose_record(node_index, {pair.record.term, true});
    } else {
      send_configuration(node_index);
    }
    return true;
  }
  const auto* report = std::get_if<MirrorReport>(&control.body);
  if (report == nullptr || pair.next_record) return report != nullptr;
  if (pair.record.is_synchronized) {
    if (!report->is_healthy) propose_record(node_index, {pair.record.term, false});
  } else if (report->is_healthy != (pair.catch_up_request_id != 0)) {
    pair.catch_up_request_id = report->is_healthy ? callbacks_.allocate_request_id() : 0;
    send_configuration(node_index, pair.catch_up_request_id);
  }
  return true;
}

void FailoverController::propose_record(NodeIndex node_index, PairRecord record) {
  pairs_[node_index].next_record = record;
  {
    const std::lock_guard lock(mutex_);
    unwritten_records_.emplace_back(node_index, record);
  }
  callbacks_.wake_main_thread();
}

void FailoverController::write_records() {
  std::unique_lock lock(mutex_);
  const auto records = std::exchange(unwritten_records_, {});
  lock.unlock();
  if (!records.empty()) {
    hit_fault_point("pair_record_before_flush");
    call_host([] { StartTransactionCommand(); });
    flush_pair_records(records);
    unreplicated_position_ = XactLastRecEnd;
    call_host([] { CommitTransactionCommand(); });
    hit_fault_point("pair_record_after_flush");
    for (const auto& [node_index, record] : records) unreplicated_nodes_.push_back(node_index);
  }
  if (unreplicated_nodes_.empty() || !try_replicate_in_dispatcher(unreplicated_position_)) return;
  for (const NodeIndex node_index : std::exchange(unreplicated_nodes_, {})) {
    asio::post(mesh_.get_io_context(), [this, node_index] { apply_record(node_index); });
  }
}

void FailoverController::apply_record(NodeIndex node_index) {
  Pair& pair = pairs_[node_index];
  pair.record = *std::exchange(pair.next_record, std::nullopt);
  get_node_status(node_index).pair_record = pair.record;
  const std::string& node_name = get_data_nodes()[node_index].name;
  const std::string& mirror_name = get_pair_server(node_index, pair.record.term + 1).name;
  if (!std::exchange(pair.is_trying_mirror, false)) {
    write_log(fmt::format("the mirror \"{}\" of data node \"{}\" is {}", mirror_name, node_name,
                          pair.record.is_synchronized ? "synchronized" : "stale"));
    get_node_status(node_index).may_fail_over = pair.record.is_synchronized;
    if (pair.is_active) send_configuration(node_index);
    return;
  }
  write_log(fmt::format("data node \"{}\" has failed over from \"{}\" to \"{}\", in term {}",
                        node_name, mirror_name, get_pair_server(node_index, pair.record.term).name,
                        uint32_t{pair.record.term}));
  // Each node gets the term before any query that involves the new primary.
  for (NodeIndex index = 0; index < pairs_.size(); ++index) {
    if (pairs_[index].is_active) send_configuration(index);
  }
  callbacks_.restart_handshake(node_index);
}

void FailoverController::send_configuration(NodeIndex node_index, uint64_t request_id) {
  const Pair& pair = pairs_[node_index];
  // The mirror is required from before the record says so until after it no longer does.
  ConfigureReplication configuration{
      .is_mirror_required = pair.record.is_synchronized || pair.catch_up_request_id != 0 ||
                            (pair.next_record && pair.next_record->is_synchronized)};
  for (const Pair& other : pairs_) configuration.terms.push_back(other.record.term);
  mesh_.send(encode_control_message({node_index}, {request_id, std::move(configuration)}));
}

}  // namespace mpp
