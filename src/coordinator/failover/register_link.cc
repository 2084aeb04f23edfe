#include "coordinator/failover/register_link.h"

#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/post.hpp>
#include <asio/use_awaitable.hpp>

#include <ranges>

#include "common/serialization.h"
#include "common/thread.h"
#include "coordinator/cluster/shared/cluster_file.h"
#include "coordinator/cluster/shared/register_state.h"
#include "coordinator/failover/read_confirmation.h"
#include "postgres/settings.h"

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kReconnectInterval{100};
// After a partition, a new attempt succeeds long before TCP would repeat the old one.
constexpr std::chrono::milliseconds kConnectTimeout{1500};

}  // namespace

// A WAL sender can add a rival at any time, and no later round may be confirmed without it.
RegisterLink::ClientLock::ClientLock(RegisterLink& link) : link_(link) {
  link_.mutex_.lock();
  link_.client_.set_standby_count(may_have_rival() ? 1 : 0);
}

RegisterLink::ClientLock::~ClientLock() {
  const RegisterClient& client = link_.client_;
  const uint64_t round_number = client.get_confirmed_round();
  const WalPosition position = client.get_published_position();
  const bool has_published = std::exchange(link_.reported_position_, position) != position;
  get_register_state().can_publish = client.can_publish();
  link_.mutex_.unlock();
  confirm_round(round_number);
  if (has_published) wake_succession_worker();
}

RegisterLink::RegisterLink() : options_(load_mesh_options()) {
  options_.node_index = kRegisterClientIndex;
  thread_ = start_thread("mpp register", [this] {
    request_short_time_slice();
    const auto work = asio::make_work_guard(io_context_);
    io_context_.run();
  });
}

RegisterLink::~RegisterLink() {
  io_context_.stop();
  thread_.join();
}

void RegisterLink::set_nodes(std::map<NodeIndex, Endpoint> endpoints, uint64_t cluster_id) {
  const MutexLock lock(mutex_);
  cluster_id_ = cluster_id;
  for (auto entry = nodes_.begin(); entry != nodes_.end();) {
    const auto& [index, node] = *entry;
    if (const auto kept = endpoints.find(index); kept != endpoints.end() &&
                                                 kept->second.host == node->endpoint.host &&
                                                 kept->second.port == node->endpoint.port) {
      endpoints.erase(kept);
      ++entry;
    } else {
      close_connection(index, *node);
      entry = nodes_.erase(entry);
    }
  }
  for (auto& [index, endpoint] : endpoints) {
    const auto node = nodes_[index] = std::make_shared<Node>(std::move(endpoint));
    asio::co_spawn(io_context_, keep_connected(index, node), asio::detached);
  }
}

void RegisterLink::run_tick(std::chrono::milliseconds tick_interval) {
  const MutexLock lock(mutex_);
  for (const auto& [index, node] : nodes_) {
    if (node->request_age && (*node->request_age += tick_interval) > get_peer_timeout())
      close_connection(index, *node);
  }
}

VoterSet RegisterLink::list_occupied_nodes() {
  const MutexLock lock(mutex_);
  VoterSet nodes;
  for (const auto& [index, node] : nodes_) {
    if (node->connection && node->hears_other_server) nodes.push_back(index);
  }
  return nodes;
}

// The client calls this under the mutex.
void RegisterLink::send_request(NodeIndex node_index,
                                const RegisterRequest& request) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  Node& node = *nodes_.at(node_index);
  node.request_age.emplace();
  node.connection->send({.kind = FrameKind::kControl}, serialize(request));
  node.connection->flush();
}

uint64_t RegisterLink::allocate_round_number() { return begin_confirmation_round(); }

void RegisterLink::note_issued_record(const RegisterRecord& record) { save_issued_record(record); }

asio::awaitable<void> RegisterLink::keep_connected(NodeIndex node_index,
                                                   std::weak_ptr<Node> reference) {
  asio::steady_timer timer(io_context_);
  while (std::shared_ptr<Node> node = reference.lock()) {
    if ((MutexLock(mutex_), node->connection == nullptr)) {
      try {
        co_await connect_node(node_index, node);
      } catch (const std::exception&) {
        // The dispatcher reports why a node cannot be reached.
      }
    }
    node.reset();
    timer.expires_after(kReconnectInterval);
    co_await timer.async_wait(asio::use_awaitable);
  }
}

asio::awaitable<void> RegisterLink::connect_node(NodeIndex node_index, std::shared_ptr<Node> node) {
  const auto socket = std::make_shared<asio::ip::tcp::socket>(io_context_);
  asio::steady_timer deadline(io_context_, kConnectTimeout);
  close_socket_at_deadline(socket, deadline);
  co_await connect_socket(*socket, node->endpoint);
  socket->set_option(asio::ip::tcp::no_delay(true));
  deadline.expires_after(std::max(kConnectTimeout, options_.peer_timeout));
  close_socket_at_deadline(socket, deadline);
  HandshakeResult handshake = co_await run_handshake(*socket, options_, {node_index});
  // The callbacks may run after the node's entry has another connection.
  const auto identity = std::make_shared<const Connection*>();
  const auto handle_frame = [=, this](const FrameHeader&, const std::string& payload) {
    const ClientLock lock = lock_client();
    if (node->connection.get() == *identity) handle_reply(node_index, *node, payload);
  };
  const auto handle_close = [=, this](const std::string&) {
    const ClientLock lock = lock_client();
    if (node->connection.get() == *identity) close_connection(node_index, *node);
  };
  const auto connection =
      make_connection(std::move(*socket), std::move(handshake), {handle_frame, handle_close});
  *identity = connection.get();
  connection->start();
  const MutexLock lock(mutex_);
  if (const auto entry = nodes_.find(node_index); entry == nodes_.end() || entry->second != node) {
    asio::post(io_context_, [connection] { connection->close("the node is no longer needed"); });
  } else {
    node->connection = connection;
    client_.handle_connect(node_index);
  }
}

// An exception closes the connection, so the first reply keeps a foreign node from any promise.
void RegisterLink::handle_reply(NodeIndex node_index, Node& node,
                                const std::string& payload) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  auto reply = deserialize<VoterReply>(payload);
  const RegisterRecord& record = reply.state.record;
  if ((record.term != 0 && record.cluster_id != cluster_id_) ||
      (reply.cluster_id != 0 &&
       (!have_common_origin(reply.cluster_id, cluster_id_) || reply.node_index != node_index)))
    throw Error(sqlstate::kConnectionFailure, "the disk belongs to another cluster or node");
  // A restored node has the original cluster's id, and so has one that is left over from that.
  if (reply.cluster_id != cluster_id_) reply.state.known_position = {};
  node.request_age.reset();
  node.hears_other_server = reply.hears_other_server;
  client_.handle_reply(node_index, std::move(reply.state));
}

// Precondition: the mutex is held, which the analysis cannot tell of a ClientLock.
void RegisterLink::close_connection(NodeIndex node_index,
                                    Node& node) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  node.request_age.reset();
  if (!node.connection) return;
  client_.handle_disconnect(node_index);
  asio::post(io_context_, [connection = std::exchange(node.connection, nullptr)] {
    connection->close("the connection is no longer used");
  });
}

}  // namespace mpp
