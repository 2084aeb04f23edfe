#include "coordinator/cluster/session/dispatcher_link.h"

#include <system_error>

#include "common/serialization.h"
#include "coordinator/cluster/shared/admission.h"
#include "coordinator/cluster/shared/dispatcher_watchdog.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "storage/latch.h"
#include "utils/timestamp.h"
}

namespace mpp {
namespace {

// A request waits for a node that has been down for less than this time, so that a brief
// reconnection causes no error.
constexpr std::chrono::seconds kReconnectTimeout{2};
constexpr int kReconnectPollMilliseconds = 5;
constexpr int kWaitMilliseconds = 1000;

}  // namespace

DispatcherLink::DispatcherLink(std::function<void(Message)> handle_message)
    : handle_message_(std::move(handle_message)),
      session_id_(get_shared_state().next_session_id++) {}

NodeRoute DispatcherLink::get_route(NodeIndex node_index) {
  const NodeStatus& status = get_node_status(node_index);
  while (true) {
    const NodeRoute route{node_index, status.get_generation()};
    if (status.is_reachable(route.generation)) {
      if (dispatcher_start_count_ != get_shared_state().dispatcher_start_count) {
        receive_available_messages();
        disconnect();
      }
      if (!socket_.is_open()) connect();
      return route;
    }
    if (RecoveryInProgress()) {
      throw Error(sqlstate::kFeatureNotSupported,
                  "distributed tables cannot be used on a standby coordinator");
    }
    // After a long recovery, the first attempt to connect begins late.
    const bool is_starting = status.get_state() == NodeState::kConnecting &&
                             status.get_last_error().empty() &&
                             GetCurrentTimestamp() - GetCurrentStatementStartTimestamp() <
                                 std::chrono::microseconds(kReconnectTimeout).count();
    if (status.get_state() == NodeState::kRefused ||
        (status.get_downtime() > kReconnectTimeout && !is_starting)) {
      throw make_node_error(node_index);
    }
    wait_for_latch_or_socket(0, PGINVALID_SOCKET, kReconnectPollMilliseconds);
  }
}

void DispatcherLink::connect() {
  dispatcher_start_count_ = get_shared_state().dispatcher_start_count;
  if (!socket_.connect(kDispatcherSocketPath)) {
    throw_error(sqlstate::kConnectionFailure, "could not connect to the dispatcher: {}",
                std::generic_category().message(errno));
  }
  try {
    call_postgres([this] {
      read_events_ = CreateWaitEventSet(nullptr, 3);
      AddWaitEventToSet(read_events_, WL_SOCKET_READABLE, socket_.get_descriptor(), nullptr,
                        nullptr);
      AddWaitEventToSet(read_events_, WL_LATCH_SET, PGINVALID_SOCKET, MyLatch, nullptr);
      AddWaitEventToSet(read_events_, WL_EXIT_ON_PM_DEATH, PGINVALID_SOCKET, nullptr, nullptr);
    });
  } catch (...) {
    disconnect();
    throw;
  }
}

void DispatcherLink::disconnect() noexcept {
  if (!socket_.is_open()) return;
  if (read_events_ != nullptr) FreeWaitEventSet(std::exchange(read_events_, nullptr));
  socket_.close();
  ++disconnect_count_;
}

void DispatcherLink::queue_message(std::span<const NodeRoute> routes, FrameKind kind,
                                   std::string_view payload) {
  if (!socket_.is_open() || routes.empty()) return;
  std::string& output = socket_.get_output();
  const size_t previous_size = output.size();
  try {
    append_frame(output, {.kind = FrameKind::kRoute, .session_id = session_id_},
                 serialize(std::vector(routes.begin(), routes.end())));
    append_frame(output, {.kind = kind, .session_id = session_id_}, payload);
  } catch (...) {
    output.resize(previous_size);
    throw;
  }
}

// The dispatcher keeps reading this socket even if the session does not read its replies, so
// waiting only for writability cannot deadlock.
void DispatcherLink::flush() {
  while (!socket_.write_available()) {
    wait_for_latch_or_socket(WL_SOCKET_WRITEABLE, socket_.get_descriptor(), kWaitMilliseconds);
  }
}

void DispatcherLink::receive_messages(std::chrono::milliseconds timeout) {
  flush();
  if (!socket_.is_open()) {
    throw Error(sqlstate::kConnectionFailure, "not connected to the dispatcher");
  }
  const uint32 wait_event = get_node_wait_event();
  const NodeWaitScope wait_scope;
  const uint32 events = call_postgres([&] {
    CHECK_FOR_INTERRUPTS();
    WaitEvent event{};
    WaitEventSetWait(read_events_, timeout.count(), &event, 1, wait_event);
    if (event.events & WL_LATCH_SET) {
      ResetLatch(MyLatch);
      CHECK_FOR_INTERRUPTS();
    }
    return event.events;
  });
  if (events & WL_SOCKET_READABLE) receive_available_messages();
  if (events == 0) check_dispatcher_heartbeat(static_cast<int>(timeout.count()));
}

void DispatcherLink::receive_available_messages() {
  const auto handle_frame = [this](const FrameHeader& header, std::string payload) {
    if (!has_channel(header.kind)) return;
    handle_message_({.source = {header.node_index},
                     .destination = {kCoordinatorIndex, session_id_},
                     .channel = get_channel(header.kind),
                     .payload = std::move(payload)});
  };
  if (!socket_.is_open()) return;
  try {
    if (!socket_.read_frames(handle_frame)) disconnect();
  } catch (...) {
    disconnect();
    throw;
  }
}

}  // namespace mpp
