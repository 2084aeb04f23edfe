#include "coordinator/cluster/session/node_client.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <array>

#include "coordinator/cluster/session/dispatcher_link.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/node_use.h"
#include "coordinator/cluster/shared/query_costs.h"
#include "coordinator/cluster/shared/query_history.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

namespace mpp {
namespace {

// Queued messages are written to the socket once they reach this size. Until then they stay queued
// until the session waits, so that they share one system call.
constexpr size_t kFlushBytes = size_t{32} << 10;
// After each such amount of writes, the resolver lets the nodes clean up sooner for a while.
constexpr size_t kBulkWriteBytes = size_t{256} << 10;
constexpr std::chrono::seconds kRemovedNodeTimeout{1};

// The connections on which a request or query depends.
struct Dependency {
  std::vector<NodeRoute> routes;
  uint64_t disconnect_count = 0;
};

struct Request {
  Dependency dependency;
  std::optional<ControlBody> reply;
};

struct Query {
  Dependency dependency;
  std::vector<NodeRoute> unfinished_routes;
  std::optional<ErrorInfo> error;
  std::vector<OperatorStatistics> statistics;
};

void note_node_error(NodeIndex node_index, const ErrorInfo& error) {
  if (!is_damage_error(error)) return;
  get_read_routing().nodes.at(node_index).damage_time = std::chrono::steady_clock::now();
}

// A node whose disk hangs stays connected after its removal, for the cursors that need no disk. Its
// threads for requests may all be waiting for the disk.
void check_node_is_not_replaced(NodeIndex node_index) {
  if (get_node_status(node_index).flush_latency.load() <= get_peer_timeout() ||
      has_listed_replica(*get_shard_map(), node_index))
    return;
  check_written_leaders_in_new_map();
  throw_error(sqlstate::kConnectionFailure,
              "data node \"{}\" has been removed, because its disk hangs",
              get_data_nodes().at(node_index).name);
}

// Makes the size of a request independent of the node count.
void remove_other_incarnations(ControlBody& request, NodeIndex node_index) {
  std::visit(
      [&](auto& body) {
        if constexpr (requires { body.transaction; }) {
          std::vector<uint64_t>& incarnations = body.transaction.incarnations;
          if (incarnations.size() > 1)
            incarnations = {node_index < incarnations.size() ? incarnations[node_index] : 0};
        }
      },
      request);
}

class Session : public Transport {
 public:
  Dependency make_dependency(std::span<const NodeIndex> node_indexes) {
    Dependency dependency;
    for (const NodeIndex index : node_indexes) dependency.routes.push_back(link.get_route(index));
    dependency.disconnect_count = link.get_disconnect_count();
    return dependency;
  }

  [[nodiscard]] std::optional<Error> find_lost_connection(const Dependency& dependency) const {
    for (const auto& [node_index, generation] : dependency.routes) {
      if (!get_node_status(node_index).is_reachable(generation)) return make_node_error(node_index);
    }
    if (!dependency.routes.empty() && dependency.disconnect_count != link.get_disconnect_count()) {
      return Error(sqlstate::kConnectionFailure, "the connection to the dispatcher was lost");
    }
    return std::nullopt;
  }

  // Returns the connection on which the request was queued.
  Dependency queue_request(NodeIndex node_index, ControlMessage control) {
    remove_other_incarnations(control.body, node_index);
    Dependency dependency = make_dependency({&node_index, 1});
    const std::string payload = encode_control_message({}, control).payload;
    if (std::holds_alternative<WriteRows>(control.body) ||
        std::holds_alternative<WriteShards>(control.body) ||
        std::holds_alternative<AppendBufferedRows>(control.body)) {
      count_written_bytes(payload.size());
    }
    link.queue_message(dependency.routes, FrameKind::kControl, payload);
    if (link.get_queued_bytes() >= kFlushBytes) link.flush();
    return dependency;
  }

  void queue_notification(std::span<const NodeRoute> routes, ControlBody notification,
                          Urgency urgency) {
    constexpr std::array kKindsByUrgency = {FrameKind::kControl, FrameKind::kLowPriorityControl,
                                            FrameKind::kDelayableControl};
    link.queue_message(routes, kKindsByUrgency[static_cast<size_t>(urgency)],
                       encode_control_message({}, {.body = std::move(notification)}).payload);
  }

  void count_written_bytes(size_t byte_count) {
    unreported_write_bytes_ += byte_count;
    if (unreported_write_bytes_ >= kBulkWriteBytes) {
      unreported_write_bytes_ = 0;
      get_shared_state().last_bulk_request_time = std::chrono::steady_clock::now();
    }
  }

  // Sends a stream's message. It does not check that the node is up, because the destructors of
  // streams call it too. The stream's query detects the loss of a node.
  void send(Message message) override {
    const NodeIndex node_index = message.destination.node_index;
    const NodeRoute route{node_index, get_node_status(node_index).get_generation()};
    link.queue_message({&route, 1}, get_frame_kind(message.channel), message.payload);
    if (message.channel == Channel::kStreamCredit || link.get_queued_bytes() >= kFlushBytes) {
      link.try_flush();
    }
  }

  [[nodiscard]] bool is_local(const Address& address) const override {
    return address.node_index == kCoordinatorIndex;
  }

  DispatcherLink link{[this](Message message) { handle_message(std::move(message)); }};
  std::unique_ptr<StreamManager> streams = create_streams();
  uint64_t next_sequence = 1;
  absl::flat_hash_map<uint64_t, Request> requests;
  absl::node_hash_map<uint64_t, Query> queries;

 private:
  void store_reply(ControlMessage reply) {
    if (const auto request = requests.find(reply.request_id); request != requests.end()) {
      request->second.reply = std::move(reply.body);
    }
  }

  std::unique_ptr<StreamManager> create_streams() {
    StreamOptions options = get_stream_options();
    // Each of hundreds of sessions has its own budget, so it must be smaller than a data node's.
    options.budget_bytes = std::min(options.budget_bytes, size_t{2} << 20);
    // handle_message() drops the late messages.
    options.closed_query_count = 8;
    return StreamManager::create(*this, options);
  }

  void handle_message(Message message) {
    if (message.channel != Channel::kControl) {
      if (queries.contains(get_stream_query_id(message).sequence)) {
        streams->handle_message(std::move(message));
      }
      return;
    }
    ControlMessage control = decode_control_message(message);
    if (auto* finished = std::get_if<QueryFinished>(&control.body)) {
      handle_query_finished(message.source.node_index, std::move(*finished));
    } else {
      if (const auto* error = std::get_if<ErrorInfo>(&control.body))
        note_node_error(message.source.node_index, *error);
      store_reply(std::move(control));
    }
  }

  void handle_query_finished(NodeIndex node_index, QueryFinished finished) {
    if (finished.usage) {
      record_query_usage(finished.query_id, *finished.usage);
      add_measured_usage(finished.query_id, *finished.usage);
    }
    const auto entry = queries.find(finished.query_id.sequence);
    if (entry == queries.end()) return;
    Query& query = entry->second;
    std::erase_if(query.unfinished_routes,
                  [&](const NodeRoute& route) { return route.node_index == node_index; });
    if (finished.error) note_node_error(node_index, *finished.error);
    if (!query.error) query.error = std::move(finished.error);
    std::ranges::copy(finished.statistics, std::back_inserter(query.statistics));
  }

  size_t unreported_write_bytes_ = 0;
};

// Never destroyed, because transaction cleanup uses it while the process exits.
Session& get_session() {
  static auto* const session = new Session;
  return *session;
}

}  // namespace

bool are_all_nodes_up() {
  for (NodeIndex node_index = 0; node_index < get_node_count(); ++node_index) {
    if (get_node_status(node_index).get_state() != NodeState::kUp) return false;
  }
  return true;
}

void wait_for_node(NodeIndex node_index) { get_session().link.get_route(node_index); }

PendingReply::PendingReply(NodeIndex node_index, ControlBody request) {
  Session& session = get_session();
  const uint64_t request_id = session.next_sequence++;
  Dependency dependency = session.queue_request(node_index, {request_id, std::move(request)});
  session.requests.try_emplace(request_id, std::move(dependency));
  request_id_ = request_id;
}

PendingReply::PendingReply(PendingReply&& other) noexcept
    : request_id_(std::exchange(other.request_id_, 0)) {}

PendingReply& PendingReply::operator=(PendingReply&& other) noexcept {
  std::swap(request_id_, other.request_id_);
  return *this;
}

PendingReply::~PendingReply() {
  if (request_id_ != 0) get_session().requests.erase(request_id_);
}

bool PendingReply::is_ready() const {
  const Request& request = get_session().requests.at(request_id_);
  return request.reply || get_session().find_lost_connection(request.dependency);
}

ControlBody PendingReply::await_body() {
  Session& session = get_session();
  Request& request = session.requests.at(request_id_);
  // A removed node still answers the requests for its status at once.
  const auto check_time = std::chrono::steady_clock::now() + kRemovedNodeTimeout;
  while (!request.reply) {
    if (const auto error = session.find_lost_connection(request.dependency)) {
      // The reply may have arrived before the loss, while the session was idle.
      session.link.receive_available_messages();
      if (!request.reply) throw *error;
    } else {
      if (std::chrono::steady_clock::now() >= check_time)
        check_node_is_not_replaced(request.dependency.routes.front().node_index);
      wait_for_messages();
    }
  }
  ControlBody reply = std::move(*request.reply);
  session.requests.erase(std::exchange(request_id_, 0));
  if (auto* error = std::get_if<ErrorInfo>(&reply)) throw Error(std::move(*error));
  return reply;
}

void count_written_bytes(size_t byte_count) { get_session().count_written_bytes(byte_count); }

void send_queued_requests() { get_session().link.flush(); }

void notify_nodes(std::span<const NodeIndex> node_indexes, ControlBody notification,
                  Urgency urgency) {
  Session& session = get_session();
  session.queue_notification(session.make_dependency(node_indexes).routes, std::move(notification),
                             urgency);
  session.link.flush();
}

void try_notify_nodes(std::span<const NodeIndex> node_indexes, ControlBody notification) noexcept {
  if (node_indexes.empty()) return;
  try {
    std::vector<NodeRoute> routes;
    for (const NodeIndex index : node_indexes) {
      const uint32_t generation = get_node_status(index).get_generation();
      if (get_node_status(index).is_reachable(generation)) routes.push_back({index, generation});
    }
    get_session().queue_notification(routes, std::move(notification), Urgency::kImmediate);
    get_session().link.try_flush();
  } catch (const std::bad_alloc&) {
    // The error is ignored, because the protocol already recovers from a lost message.
  }
}

QueryRegistration::QueryRegistration(std::span<const NodeIndex> node_indexes) {
  Session& session = get_session();
  const Dependency dependency = session.make_dependency(node_indexes);
  query_id_ = {session.link.get_session_id(), session.next_sequence++};
  session.queries.try_emplace(query_id_.sequence, dependency, dependency.routes);
  session.streams->open_query(query_id_);
}

QueryRegistration::~QueryRegistration() {
  Session& session = get_session();
  const auto entry = session.queries.extract(query_id_.sequence);
  std::vector<NodeIndex> node_indexes;
  for (const NodeRoute& route : entry.mapped().unfinished_routes) {
    node_indexes.push_back(route.node_index);
  }
  if (!node_indexes.empty()) try_notify_nodes(node_indexes, CancelQuery{query_id_});
  session.streams->close_query(query_id_);
}

// A lost connection is an error even if that node has sent QueryFinished, because that message may
// have overtaken the node's last rows.
void QueryRegistration::check_for_errors() const {
  const Query& query = get_session().queries.at(query_id_.sequence);
  if (const auto error = get_session().find_lost_connection(query.dependency)) throw *error;
  if (query.error) throw Error(*query.error);
}

bool QueryRegistration::has_lost_connection() const {
  const Query& query = get_session().queries.at(query_id_.sequence);
  return get_session().find_lost_connection(query.dependency).has_value();
}

bool QueryRegistration::have_all_nodes_finished() const {
  return get_session().queries.at(query_id_.sequence).unfinished_routes.empty();
}

const std::vector<OperatorStatistics>& QueryRegistration::get_statistics() const {
  return get_session().queries.at(query_id_.sequence).statistics;
}

StreamManager& get_session_streams() { return *get_session().streams; }

void wait_for_messages(std::chrono::milliseconds timeout) {
  // A leader whose disk hangs is replaced, but stays connected and never finishes its work.
  check_written_leaders_in_new_map();
  get_session().link.receive_messages(timeout);
}

}  // namespace mpp
