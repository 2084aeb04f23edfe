#include "engine/node/voter_service.h"

#include <asio/as_tuple.hpp>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/use_awaitable.hpp>

#include "common/backup_and_standby.h"
#include "common/fault_point.h"
#include "common/serialization.h"
#include "common/thread.h"

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

// A client sends several requests a second, so this closes only the connections of lost machines.
constexpr std::chrono::minutes kIdleTimeout{5};
constexpr std::chrono::milliseconds kMaxHolderSilence{1500};

}  // namespace

VoterService::VoterService(std::function<GetNodeStateReply()> get_node_state)
    : get_node_state_(std::move(get_node_state)),
      file_(kRegisterFileName),
      voter_(file_.read_state(), [this](const VoterState& state) {
        has_promised_ = true;
        hit_fault_point("voter_before_flush");
        file_.flush_state(state);
      }) {
  has_promised_ = voter_.get_promised_term() != 0;
  thread_ = start_thread("mpp voter", [this] {
    request_short_time_slice();
    const auto work = asio::make_work_guard(io_context_);
    io_context_.run();
  });
}

VoterService::~VoterService() {
  io_context_.stop();
  thread_.join();
}

void VoterService::accept_connection(asio::ip::tcp::socket socket, HandshakeResult handshake) {
  const auto protocol = socket.local_endpoint().protocol();
  asio::co_spawn(io_context_,
                 serve_connection({io_context_, protocol, socket.release()}, std::move(handshake)),
                 asio::detached);
}

asio::awaitable<void> VoterService::serve_connection(asio::ip::tcp::socket socket,
                                                     HandshakeResult handshake) {
  const uint64_t connection_id = ++last_connection_id_;
  asio::steady_timer idle_timer(io_context_);
  bool is_active = true;
  std::shared_ptr<Connection> connection;
  const auto handle_frame = [&](const FrameHeader&, const std::string& request) {
    is_active = true;
    connection->send(
        {.kind = FrameKind::kControl},
        serialize(answer_request(connection_id, deserialize<RegisterRequest>(request))));
    connection->flush();
  };
  const auto handle_close = [&](const std::string&) {
    is_active = false;
    idle_timer.cancel();
    if (holder_id_ == connection_id) holder_id_ = 0;
  };
  connection =
      make_connection(std::move(socket), std::move(handshake), {handle_frame, handle_close});
  connection->start();
  while (std::exchange(is_active, false)) {
    idle_timer.expires_after(kIdleTimeout);
    co_await idle_timer.async_wait(asio::as_tuple(asio::use_awaitable));
  }
  connection->close("the connection was idle");
}

VoterReply VoterService::answer_request(uint64_t connection_id, const RegisterRequest& request) {
  VoterReply reply{voter_.handle_request(connection_id, request)};
  RegisterReply& state = reply.state;
  if (state.holds_promise) {
    holder_id_ = connection_id;
    holder_time_ = Clock::now();
    // An acting coordinator needs no more, and should not wait for the store's lock.
    if (state.record.term == state.promised_term) return reply;
  } else {
    reply.hears_other_server = holder_id_ != 0 && Clock::now() - holder_time_ < kMaxHolderSilence;
  }
  const GetNodeStateReply node = get_node_state_();
  state.known_position = {node.epoch.epoch_id, node.epoch.commit_position, node.epoch.timeline};
  state.is_activated = node.was_activated;
  reply.cluster_id = node.epoch.cluster_id;
  reply.node_index = node.epoch.node_index;
  return reply;
}

}  // namespace mpp
