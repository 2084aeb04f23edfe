#include "coordinator/cluster/dispatcher_link.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <system_error>

#include "common/serialization.h"
#include "coordinator/cluster/admission.h"
#include "host/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "storage/fd.h"
#include "storage/latch.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

// Work waits for a node that has been down for less than this, which hides a reconnection.
constexpr std::chrono::seconds kReconnectTimeout{2};
// The same, for a node whose mirror is expected to take over.
constexpr std::chrono::seconds kFailoverTimeout{15};
constexpr int kReconnectPollMilliseconds = 5;
constexpr int kWaitMilliseconds = 1000;
constexpr int kTryFlushMilliseconds = 100;
constexpr size_t kMaxIdleOutputBytes = size_t{1} << 20;

uint32 get_wait_event() {
  static const uint32 wait_event = call_host([] { return WaitEventExtensionNew("MppDataNode"); });
  return wait_event;
}

void wait_for_latch_or_socket(int socket_events, int socket, int timeout_milliseconds) {
  const uint32 wait_event = get_wait_event();
  call_host([&] {
    WaitLatchOrSocket(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH | socket_events,
                      socket, timeout_milliseconds, wait_event);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
  });
}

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
      if (socket_ < 0) connect();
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
        (status.get_downtime() > (status.may_fail_over ? kFailoverTimeout : kReconnectTimeout) &&
         !is_starting)) {
      throw make_node_error(node_index);
    }
    wait_for_latch_or_socket(0, PGINVALID_SOCKET, kReconnectPollMilliseconds);
  }
}

void DispatcherLink::connect() {
  dispatcher_start_count_ = get_shared_state().dispatcher_start_count;
  sockaddr_un address{.sun_family = AF_UNIX};
  strlcpy(address.sun_path, kDispatcherSocketPath, sizeof address.sun_path);
  call_host([] { ReserveExternalFD(); });
  socket_ = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  try {
    if (socket_ < 0 || ::connect(socket_, reinterpret_cast<sockaddr*>(&address), sizeof address)) {
      throw_error(sqlstate::kConnectionFailure, "could not connect to the dispatcher: {}",
                  std::generic_category().message(errno));
    }
    call_host([this] {
      read_events_ = CreateWaitEventSet(nullptr, 3);
      AddWaitEventToSet(read_events_, WL_SOCKET_READABLE, socket_, nullptr, nullptr);
      AddWaitEventToSet(read_events_, WL_LATCH_SET, PGINVALID_SOCKET, MyLatch, nullptr);
      AddWaitEventToSet(read_events_, WL_EXIT_ON_PM_DEATH, PGINVALID_SOCKET, nullptr, nullptr);
    });
  } catch (...) {
    if (socket_ < 0) ReleaseExternalFD();
    disconnect();
    throw;
  }
}

void DispatcherLink::disconnect() noexcept {
  if (socket_ < 0) return;
  if (read_events_ != nullptr) FreeWaitEventSet(std::exchange(read_events_, nullptr));
  close(std::exchange(socket_, -1));
  ReleaseExternalFD();
  ++disconnect_count_;
  decoder_ = {};
  output_.clear();
  output_offset_ = 0;
}

void DispatcherLink::queue_message(std::span<const NodeRoute> routes, Channel channel,
                                   std::string_view payload) {
  if (socket_ < 0 || routes.empty()) return;
  const size_t previous_size = output_.size();
  try {
    append_frame(output_, {.kind = FrameKind::kRoute, .session_id = session_id_},
                 serialize(std::vector(routes.begin(), routes.end())));
    append_frame(output_, {.kind = get_frame_kind(channel), .session_id = session_id_}, payload);
  } catch (...) {
    output_.resize(previous_size);
    throw;
  }
}

bool DispatcherLink::write_available() noexcept {
  while (get_queued_bytes() > 0) {
    const ssize_t result =
        send(socket_, output_.data() + output_offset_, get_queued_bytes(), MSG_NOSIGNAL);
    if (result < 0 && errno == EAGAIN) return false;
    if (result < 0) {
      // The next read reports the loss of the connection.
      shutdown(socket_, SHUT_RDWR);
      break;
    }
    output_offset_ += result;
  }
  output_offset_ = 0;
  output_.clear();
  if (output_.capacity() > kMaxIdleOutputBytes) output_.shrink_to_fit();
  return true;
}

// The dispatcher reads whether or not the session does, so this cannot deadlock.
void DispatcherLink::flush() {
  while (!write_available()) {
    wait_for_latch_or_socket(WL_SOCKET_WRITEABLE, socket_, kWaitMilliseconds);
  }
}

void DispatcherLink::try_flush() noexcept {
  pollfd request{.fd = socket_, .events = POLLOUT};
  while (!write_available() && poll(&request, 1, kTryFlushMilliseconds) > 0) {
  }
}

void DispatcherLink::receive_messages() {
  flush();
  if (socket_ < 0) throw Error(sqlstate::kConnectionFailure, "not connected to the dispatcher");
  const uint32 wait_event = get_wait_event();
  const NodeWaitScope wait_scope;
  const bool is_readable = call_host([&] {
    CHECK_FOR_INTERRUPTS();
    WaitEvent event{};
    WaitEventSetWait(read_events_, kWaitMilliseconds, &event, 1, wait_event);
    if (event.events & WL_LATCH_SET) {
      ResetLatch(MyLatch);
      CHECK_FOR_INTERRUPTS();
    }
    return (event.events & WL_SOCKET_READABLE) != 0;
  });
  if (is_readable) receive_available_messages();
}

void DispatcherLink::receive_available_messages() {
  try {
    while (socket_ >= 0) {
      const std::span<char> buffer = decoder_.get_read_buffer();
      const ssize_t result = recv(socket_, buffer.data(), buffer.size(), 0);
      if (result < 0 && errno == EAGAIN) return;
      if (result <= 0) return disconnect();
      decoder_.decode(result, [this](const FrameHeader& header, std::string payload) {
        if (!has_channel(header.kind)) return;
        handle_message_({.source = {header.node_index},
                         .destination = {kCoordinatorIndex, session_id_},
                         .channel = get_channel(header.kind),
                         .payload = std::move(payload)});
      });
      if (static_cast<size_t>(result) < buffer.size()) return;
    }
  } catch (...) {
    disconnect();
    throw;
  }
}

}  // namespace mpp
