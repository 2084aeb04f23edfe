#include "coordinator/cluster/node_client.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <numeric>

#include "coordinator/cluster/direct_link.h"
#include "coordinator/cluster/dispatcher_link.h"
#include "host/error_boundary.h"
#include "host/settings.h"

extern "C" {
#include "storage/proc.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

// Smaller amounts wait for the session's next wait, so that they share one system call.
constexpr size_t kFlushBytes = size_t{32} << 10;
// After each such amount of writes, the resolver lets the nodes clean up sooner for a while.
constexpr size_t kBulkWriteBytes = size_t{256} << 10;
// Larger requests go to the dispatcher, which takes them at once however busy the node is.
constexpr size_t kMaxDirectBytes = size_t{16} << 10;
// Bounds the file descriptors of a session.
constexpr size_t kMaxDirectLinkCount = 64;

bool enable_direct_connections = true;

// The messages that a node must receive in the order in which a transaction has sent them.
bool is_transaction_message(const ControlBody& body) {
  return std::visit(
      []<typename Body>(const Body&) {
        return std::is_same_v<Body, SettleTransactions> || requires(Body request) {
          requires !std::is_same_v<Body, StartQuery>;
          request.transaction;
        };
      },
      body);
}

// The connections on which a request or query depends.
struct Dependency {
  std::vector<NodeRoute> routes;
  // Null for the link to the dispatcher.
  DirectLink* direct_link = nullptr;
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

// The dispatcher usually notices the loss of the node at about the same time, and knows the reason.
Error make_direct_link_error(NodeRoute route) {
  constexpr int kMaxPollCount = 20;
  constexpr int kPollMilliseconds = 5;
  const NodeStatus& status = get_node_status(route.node_index);
  for (int count = 0; count < kMaxPollCount && status.is_reachable(route.generation); ++count) {
    wait_for_latch_or_socket(0, PGINVALID_SOCKET, kPollMilliseconds);
  }
  if (!status.is_reachable(route.generation)) return make_node_error(route.node_index);
  return Error(sqlstate::kConnectionFailure,
               fmt::format("data node \"{}\" closed the session's direct connection",
                           get_data_nodes()[route.node_index].name));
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
    if (const DirectLink* direct_link = dependency.direct_link) {
      if (dependency.disconnect_count == direct_link->get_disconnect_count()) return std::nullopt;
      return make_direct_link_error(dependency.routes.front());
    }
    if (!dependency.routes.empty() && dependency.disconnect_count != link.get_disconnect_count()) {
      return Error(sqlstate::kConnectionFailure, "the connection to the dispatcher was lost");
    }
    return std::nullopt;
  }

  // Returns the connection on which the request was queued.
  Dependency queue_request(NodeIndex node_index, const ControlMessage& control) {
    Dependency dependency = make_dependency({&node_index, 1});
    const std::string payload = encode_control_message({}, control).payload;
    const auto* write = std::get_if<WriteRows>(&control.body);
    if (write != nullptr) count_written_bytes(payload.size());
    if (is_transaction_message(control.body)) {
      const bool is_short =
          payload.size() <= kMaxDirectBytes && (write == nullptr || !write->has_more_rows);
      dependency.direct_link = choose_direct_link(dependency.routes.front(), is_short);
    }
    if (dependency.direct_link == nullptr) {
      link.queue_message(dependency.routes, Channel::kControl, payload);
      if (link.get_queued_bytes() >= kFlushBytes) link.flush();
    } else {
      dependency.disconnect_count = dependency.direct_link->get_disconnect_count();
      queue_direct_message(*dependency.direct_link, payload, true);
    }
    return dependency;
  }

  void queue_notification(std::vector<NodeRoute> routes, ControlBody notification) {
    const bool may_be_direct = is_transaction_message(notification);
    const std::string payload =
        encode_control_message({}, {.body = std::move(notification)}).payload;
    std::erase_if(routes, [&](const NodeRoute& route) {
      const auto& direct_link = nodes_[route.node_index].direct_link;
      if (!may_be_direct || !direct_link || !direct_link->is_open(route.generation) ||
          is_bound_to_dispatcher(route.node_index)) {
        return false;
      }
      queue_direct_message(*direct_link, payload, false);
      return true;
    });
    link.queue_message(routes, Channel::kControl, payload);
  }

  // Sends the messages that are not deferred.
  void flush() {
    for (; !due_links_.empty(); due_links_.pop_back()) due_links_.back()->flush();
    link.flush();
  }

  void try_flush() {
    for (; !due_links_.empty(); due_links_.pop_back()) due_links_.back()->try_flush();
    link.try_flush();
  }

  void flush_deferred_messages() {
    for (DirectLink* direct_link : direct_links_) direct_link->flush();
  }

  void defer_queued_messages() { due_links_.clear(); }

  void receive_messages(DirectLink* direct_link) {
    flush();
    direct_link == nullptr ? link.receive_messages() : direct_link->receive_replies();
  }

  void count_written_bytes(size_t byte_count) {
    unreported_write_bytes_ += byte_count;
    if (unreported_write_bytes_ >= kBulkWriteBytes) {
      unreported_write_bytes_ = 0;
      get_shared_state().last_bulk_request_time = std::chrono::steady_clock::now();
    }
  }

  // For streams, whose destructors send too. The loss of a node is noticed by its queries.
  void send(Message message) override {
    const NodeIndex node_index = message.destination.node_index;
    const NodeRoute route{node_index, get_node_status(node_index).get_generation()};
    link.queue_message({&route, 1}, message.channel, message.payload);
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
  struct Node {
    std::unique_ptr<DirectLink> direct_link;
    // The last transaction that has sent one of its messages to the node through the dispatcher.
    LocalTransactionId dispatcher_transaction_id = InvalidLocalTransactionId;
  };

  [[nodiscard]] bool is_bound_to_dispatcher(NodeIndex node_index) const {
    const LocalTransactionId transaction_id = nodes_[node_index].dispatcher_transaction_id;
    return transaction_id != InvalidLocalTransactionId && transaction_id == MyProc->vxid.lxid;
  }

  // A transaction's messages to a node stay in order, because it changes its path at most once:
  // to the dispatcher, when its direct requests have been answered.
  DirectLink* choose_direct_link(NodeRoute route, bool is_short) {
    Node& node = nodes_[route.node_index];
    if (is_short && enable_direct_connections && !is_bound_to_dispatcher(route.node_index)) {
      if (!node.direct_link && direct_links_.size() < kMaxDirectLinkCount) {
        node.direct_link = std::make_unique<DirectLink>(
            route.node_index, std::bind_front(&Session::store_reply, this));
        direct_links_.push_back(node.direct_link.get());
      }
      if (node.direct_link && node.direct_link->try_open(route.generation)) {
        return node.direct_link.get();
      }
    }
    if (node.direct_link) node.direct_link->wait_until_idle();
    node.dispatcher_transaction_id = MyProc->vxid.lxid;
    return nullptr;
  }

  void queue_direct_message(DirectLink& direct_link, std::string_view payload, bool is_request) {
    if (std::ranges::count(due_links_, &direct_link) == 0) due_links_.push_back(&direct_link);
    direct_link.queue_message(payload, is_request);
  }

  void store_reply(ControlMessage reply) {
    if (const auto request = requests.find(reply.request_id); request != requests.end()) {
      request->second.reply = std::move(reply.body);
    }
  }

  std::unique_ptr<StreamManager> create_streams() {
    StreamOptions options = get_stream_options();
    // Hundreds of sessions have a budget each.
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
      store_reply(std::move(control));
    }
  }

  void handle_query_finished(NodeIndex node_index, QueryFinished finished) {
    get_node_status(node_index).idle_fraction = finished.idle_fraction;
    const auto entry = queries.find(finished.query_id.sequence);
    if (entry == queries.end()) return;
    Query& query = entry->second;
    std::erase_if(query.unfinished_routes,
                  [&](const NodeRoute& route) { return route.node_index == node_index; });
    if (!query.error) query.error = std::move(finished.error);
    std::ranges::copy(finished.statistics, std::back_inserter(query.statistics));
  }

  size_t unreported_write_bytes_ = 0;
  std::vector<Node> nodes_{get_data_nodes().size()};
  std::vector<DirectLink*> direct_links_;
  // The direct links with messages that are not deferred.
  std::vector<DirectLink*> due_links_;
};

// Never destroyed, because transaction cleanup uses it while the process exits.
Session& get_session() {
  static auto* const session = new Session;
  return *session;
}

}  // namespace

uint32_t get_node_count() { return get_data_nodes().size(); }

std::vector<NodeIndex> list_data_nodes() {
  std::vector<NodeIndex> node_indexes(get_node_count());
  std::iota(node_indexes.begin(), node_indexes.end(), 0);
  return node_indexes;
}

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

ControlBody PendingReply::await_body() {
  Session& session = get_session();
  Request& request = session.requests.at(request_id_);
  while (!request.reply) {
    if (const auto error = session.find_lost_connection(request.dependency)) {
      // The reply may have arrived before the loss, while the session was idle.
      DirectLink* direct_link = request.dependency.direct_link;
      direct_link == nullptr ? session.link.receive_available_messages()
                             : direct_link->receive_available_replies();
      if (!request.reply) throw *error;
    } else {
      session.receive_messages(request.dependency.direct_link);
    }
  }
  ControlBody reply = std::move(*request.reply);
  session.requests.erase(std::exchange(request_id_, 0));
  if (auto* error = std::get_if<ErrorInfo>(&reply)) throw Error(std::move(*error));
  return reply;
}

void count_written_bytes(size_t byte_count) { get_session().count_written_bytes(byte_count); }

void send_queued_requests() {
  get_session().flush_deferred_messages();
  get_session().flush();
}

void defer_queued_requests() { get_session().defer_queued_messages(); }

void notify_nodes(std::span<const NodeIndex> node_indexes, ControlBody notification) {
  Session& session = get_session();
  session.queue_notification(session.make_dependency(node_indexes).routes, std::move(notification));
  session.flush();
}

void try_notify_nodes(std::span<const NodeIndex> node_indexes, ControlBody notification) noexcept {
  if (node_indexes.empty()) return;
  try {
    std::vector<NodeRoute> routes;
    for (const NodeIndex index : node_indexes) {
      const uint32_t generation = get_node_status(index).get_generation();
      if (get_node_status(index).is_reachable(generation)) routes.push_back({index, generation});
    }
    get_session().queue_notification(std::move(routes), std::move(notification));
    get_session().try_flush();
  } catch (const std::bad_alloc&) {
    // Equivalent to the loss of the message.
  }
}

QueryRegistration::QueryRegistration(std::vector<NodeIndex> node_indexes) {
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

// A node that has finished counts too, because QueryFinished may have overtaken its last rows.
void QueryRegistration::check_for_errors() const {
  const Query& query = get_session().queries.at(query_id_.sequence);
  if (const auto error = get_session().find_lost_connection(query.dependency)) throw *error;
  if (query.error) throw Error(*query.error);
}

bool QueryRegistration::have_all_nodes_finished() const {
  return get_session().queries.at(query_id_.sequence).unfinished_routes.empty();
}

const std::vector<OperatorStatistics>& QueryRegistration::get_statistics() const {
  return get_session().queries.at(query_id_.sequence).statistics;
}

StreamManager& get_session_streams() { return *get_session().streams; }

void wait_for_messages() { get_session().receive_messages(nullptr); }

void initialize_node_client() {
  DefineCustomBoolVariable(
      "mpp.enable_direct_connections",
      "Sends short requests directly to the data nodes on the coordinator's machine.",
      "When off, all requests pass through the dispatcher.", &enable_direct_connections, true,
      PGC_USERSET, 0, nullptr, nullptr, nullptr);
}

}  // namespace mpp
