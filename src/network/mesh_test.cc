#include "network/mesh.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/read.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>

#include <condition_variable>
#include <future>
#include <list>
#include <mutex>
#include <random>
#include <thread>

#include "network/candidate_client.h"
#include "network/connection.h"
#include "network/send_delay.h"
#include "network/tcp_mesh.h"

namespace mpp {
namespace {

using asio::ip::tcp;
using testing::HasSubstr;
using testing::Not;

const auto kLoopback = asio::ip::make_address("127.0.0.1");
// The size of the first handshake message, as README.md specifies it.
constexpr size_t kHelloBytes = 59;

// A mesh with a record of its callbacks.
class TestNode {
 public:
  explicit TestNode(const MeshOptions& options)
      : mesh(Mesh::create(
            options,
            {.on_message = [this](Message message) { record(messages, std::move(message)); },
             .on_connect = [this](NodeIndex index) { record(connections, index); },
             .on_disconnect = [this](NodeIndex,
                                     const std::string& reason) { record(disconnections, reason); },
             .on_connect_failure =
                 [this](NodeIndex, const ErrorInfo& error) { record(failures, error.message); },
             .answer_candidate =
                 [](std::string_view request) { return fmt::format("re: {}", request); }})) {
    mesh->start();
  }
  ~TestNode() { mesh.reset(); }

  // Waits until `events` has `count` elements, and returns them.
  template <typename T>
  std::vector<T> wait_for(std::vector<T> TestNode::* events, size_t count = 1) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait_for(lock, std::chrono::seconds(60),
                           [&] { return (this->*events).size() >= count; })) {
      throw std::runtime_error("timeout while waiting for a mesh callback");
    }
    return this->*events;
  }

  std::vector<Message> messages;
  std::vector<NodeIndex> connections;
  std::vector<std::string> disconnections;
  std::vector<std::string> failures;

 private:
  template <typename T>
  void record(std::vector<T>& events, T event) {
    const std::lock_guard lock(mutex_);
    events.push_back(std::move(event));
    changed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable changed_;

 public:
  std::unique_ptr<Mesh> mesh;
};

// Forwards connections to a port. It can discard or hold the bytes that flow toward that port.
class Proxy {
 public:
  explicit Proxy(uint16_t target_port) : target_port_(target_port) {
    asio::co_spawn(io_context_, accept_connections(), asio::detached);
    thread_ = std::thread([this] { io_context_.run(); });
  }
  ~Proxy() {
    io_context_.stop();
    thread_.join();
  }

  uint16_t get_port() const { return acceptor_.local_endpoint().port(); }
  std::string get_recorded_bytes() {
    const std::lock_guard lock(mutex);
    return recorded_bytes_;
  }

  std::atomic<bool> is_discarding = false;
  // Holding it stops the forwarding.
  std::mutex mutex;

 private:
  using SocketPointer = std::shared_ptr<tcp::socket>;

  asio::awaitable<void> accept_connections() {
    while (true) {
      auto client =
          std::make_shared<tcp::socket>(co_await acceptor_.async_accept(asio::use_awaitable));
      // A partition also drops the packet that opens a connection.
      if (is_discarding) continue;
      auto server = std::make_shared<tcp::socket>(io_context_);
      server->connect({kLoopback, target_port_});
      asio::co_spawn(io_context_, forward_bytes(client, server, true), asio::detached);
      asio::co_spawn(io_context_, forward_bytes(server, client, false), asio::detached);
    }
  }

  asio::awaitable<void> forward_bytes(SocketPointer from, SocketPointer to, bool is_toward_target) {
    std::string buffer(1 << 16, '\0');
    while (true) {
      const size_t size = co_await from->async_read_some(asio::buffer(buffer), asio::use_awaitable);
      if (is_toward_target && is_discarding) continue;
      {
        const std::lock_guard lock(mutex);
        recorded_bytes_.append(buffer, 0, size);
      }
      co_await asio::async_write(*to, asio::buffer(buffer, size), asio::use_awaitable);
    }
  }

  const uint16_t target_port_;
  asio::io_context io_context_;
  tcp::acceptor acceptor_{io_context_, {kLoopback, 0}};
  std::string recorded_bytes_;
  std::thread thread_;
};

// The parameter says whether connections are encrypted.
class MeshTest : public testing::TestWithParam<bool> {
 protected:
  MeshTest() {
    // A socket that is bound but does not listen reserves its port against other processes.
    for (int index = 0; index < 2; ++index) {
      tcp::acceptor& reservation = reservations_.emplace_back(io_context_, tcp::v4());
      reservation.set_option(tcp::acceptor::reuse_address(true));
      reservation.bind({kLoopback, 0});
      endpoints_.push_back({"data", "127.0.0.1", reservation.local_endpoint().port()});
    }
  }

  MeshOptions make_options(NodeIndex node_index, int timeout_milliseconds = 60'000,
                           const Proxy* proxy = nullptr) const {
    MeshOptions options{node_index,
                        endpoints_,
                        "127.0.0.1",
                        "the secret of the test cluster",
                        std::chrono::milliseconds(timeout_milliseconds),
                        GetParam()};
    if (proxy != nullptr) options.data_nodes[0].port = proxy->get_port();
    return options;
  }

  // Returns the first failure of a coordinator, other than that of the node which is not running.
  static std::string get_handshake_failure(const MeshOptions& options) {
    TestNode coordinator(options);
    for (size_t count = 1;; ++count) {
      const std::string failure = coordinator.wait_for(&TestNode::failures, count)[count - 1];
      if (failure != "Connection refused") return failure;
    }
  }

  tcp::socket connect_raw_socket() {
    tcp::socket socket(io_context_);
    socket.connect({kLoopback, endpoints_[0].port});
    return socket;
  }

  static std::string read_until_closed(tcp::socket& socket) {
    std::string bytes;
    asio::error_code error;
    asio::read(socket, asio::dynamic_buffer(bytes), error);
    return bytes;
  }

  asio::io_context io_context_;
  std::list<tcp::acceptor> reservations_;
  std::vector<Endpoint> endpoints_;
};

TEST_P(MeshTest, AnswersACandidateWithoutDisplacingTheCoordinator) {
  TestNode node(make_options(0));
  const TestNode coordinator(make_options(kCoordinatorIndex));
  node.wait_for(&TestNode::connections);
  CandidateClient client(make_options(kCoordinatorIndex), "vote");
  while (!client.get_replies()[0]) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  EXPECT_THAT(client.get_replies(), testing::ElementsAre("re: vote", std::nullopt));
  EXPECT_THAT(node.wait_for(&TestNode::disconnections, 0), testing::IsEmpty());
}

TEST_P(MeshTest, OnlyAHigherTimelineDisplacesACoordinator) {
  TestNode node(make_options(0));
  MeshOptions options = make_options(kCoordinatorIndex);
  options.coordinator = {.timeline = 2, .epoch_id = 1};
  TestNode coordinator(options);
  node.wait_for(&TestNode::connections);
  for (const uint32_t timeline : {1, 2}) {
    options.coordinator = {.timeline = timeline, .epoch_id = 2};
    EXPECT_THAT(get_handshake_failure(options), Not(testing::IsEmpty()));
  }
  EXPECT_THAT(node.wait_for(&TestNode::disconnections, 0), testing::IsEmpty());
  options.coordinator.timeline = 3;
  const TestNode successor(options);
  coordinator.wait_for(&TestNode::disconnections);
}

TEST_P(MeshTest, NodeWithoutACoordinatorDoesNotDisplaceItsSuccessor) {
  TestNode first(make_options(0));
  const TestNode successor(make_options(1));
  MeshOptions options = make_options(kCoordinatorIndex);
  options.coordinator = {.timeline = 1, .epoch_id = 1};
  const TestNode coordinator(options);
  first.wait_for(&TestNode::connections, 2);
  options = make_options(1);
  options.data_nodes[1].port = 0;
  TestNode removed(options);
  removed.wait_for(&TestNode::failures, 3);
  EXPECT_THAT(first.wait_for(&TestNode::disconnections, 0), testing::IsEmpty());
}

TEST_P(MeshTest, DeliversMessagesOfConcurrentThreadsInOrder) {
  constexpr size_t kThreadCount = 4;
  constexpr size_t kMessageCount = 300;
  const auto make_payload = [](size_t thread_index, size_t index) {
    return std::string(1 + index * index * 7919 % 100'000, static_cast<char>(thread_index));
  };
  TestNode first(make_options(0));
  TestNode second(make_options(1));
  {
    std::vector<std::jthread> threads;
    for (size_t thread_index = 0; thread_index < kThreadCount; ++thread_index) {
      threads.emplace_back([&, thread_index] {
        for (size_t index = 0; index < kMessageCount; ++index) {
          std::optional<SendBatch> batch;
          if (index % 3 == 0) batch.emplace();
          first.mesh->send({.destination = {1},
                            .channel = static_cast<Channel>(thread_index % 3),
                            .payload = make_payload(thread_index, index)});
        }
      });
    }
  }
  std::vector<size_t> counts(kThreadCount);
  for (const Message& message :
       second.wait_for(&TestNode::messages, kThreadCount * kMessageCount)) {
    const size_t thread_index = message.payload.at(0);
    ASSERT_EQ(message.source, Address{0});
    ASSERT_EQ(message.payload, make_payload(thread_index, counts.at(thread_index)++));
  }
}

TEST_P(MeshTest, KeepsSessionIdsAndNeverSendsTheSecret) {
  TestNode node(make_options(0));
  Proxy proxy(endpoints_[0].port);
  TestNode coordinator(make_options(kCoordinatorIndex, 60'000, &proxy));
  coordinator.wait_for(&TestNode::connections);
  coordinator.mesh->send({.source = {.session_id = 42}, .destination = {0}, .payload = "request"});
  const Address session = node.wait_for(&TestNode::messages)[0].source;
  EXPECT_EQ(session, (Address{kCoordinatorIndex, 42}));
  node.mesh->send({.destination = session, .payload = "reply"});
  EXPECT_EQ(coordinator.wait_for(&TestNode::messages)[0].destination, session);

  EXPECT_THAT(proxy.get_recorded_bytes(), Not(HasSubstr(make_options(0).secret)));
  EXPECT_EQ(proxy.get_recorded_bytes().find("request") == std::string::npos, GetParam());
}

TEST_P(MeshTest, ControlOvertakesQueuedStreamData) {
  constexpr size_t kDataMessageCount = 400;
  TestNode receiver(make_options(0));
  Proxy proxy(endpoints_[0].port);
  TestNode sender(make_options(1, 60'000, &proxy));
  sender.wait_for(&TestNode::connections);
  {
    const std::lock_guard lock(proxy.mutex);
    for (size_t index = 0; index < kDataMessageCount; ++index) {
      sender.mesh->send({{}, {0}, Channel::kStreamData, std::string(1 << 16, 'x')});
    }
    sender.mesh->send({{}, {0}, Channel::kControl, "cancel"});
  }
  const auto messages = receiver.wait_for(&TestNode::messages, kDataMessageCount + 1);
  EXPECT_LT(std::ranges::find(messages, Channel::kControl, &Message::channel) - messages.begin(),
            kDataMessageCount / 2);
}

TEST_P(MeshTest, OnlyOtherSessionsOvertakeMessagesOfLowPriority) {
  constexpr uint64_t kReportCount = 4000;
  constexpr uint64_t kWriterSessionId = kReportCount + 1;
  TestNode receiver(make_options(0));
  Proxy proxy(endpoints_[0].port);
  TestNode coordinator(make_options(kCoordinatorIndex, 60'000, &proxy));
  coordinator.wait_for(&TestNode::connections);
  const auto send_message = [&](uint64_t session_id, std::string payload, SendPriority priority) {
    EXPECT_TRUE(
        dynamic_cast<TcpMesh&>(*coordinator.mesh)
            .send_if(
                {{kCoordinatorIndex, session_id}, {0}, Channel::kControl, std::move(payload)},
                [] { return true; }, priority));
  };
  {
    const std::lock_guard lock(proxy.mutex);
    for (uint64_t session_id = 1; session_id <= kReportCount; ++session_id)
      send_message(session_id, std::string(6000, 'x'), SendPriority::kLow);
    send_message(kReportCount, "cancel", SendPriority::kNormal);
    send_message(kWriterSessionId, "prepare", SendPriority::kNormal);
  }
  const auto messages = receiver.wait_for(&TestNode::messages, kReportCount + 2);
  EXPECT_LT(std::ranges::find(messages, "prepare", &Message::payload) - messages.begin(),
            kReportCount / 2);
  EXPECT_EQ(messages.back().payload, "cancel");
}

TEST_P(MeshTest, BothEndsNoticeAOneWayPartitionAndReconnect) {
  TestNode node(make_options(0, 400));
  Proxy proxy(endpoints_[0].port);
  TestNode coordinator(make_options(kCoordinatorIndex, 400, &proxy));
  node.wait_for(&TestNode::connections);
  coordinator.wait_for(&TestNode::connections);
  proxy.is_discarding = true;
  EXPECT_THAT(node.wait_for(&TestNode::disconnections)[0], HasSubstr("mpp.peer_timeout"));
  coordinator.wait_for(&TestNode::disconnections);
  proxy.is_discarding = false;
  coordinator.wait_for(&TestNode::connections, 2);
}

TEST_P(MeshTest, UnansweredHandshakeTimesOutAndIsRepeated) {
  TestNode node(make_options(0));
  Proxy proxy(endpoints_[0].port);
  std::unique_lock lock(proxy.mutex);
  MeshOptions options = make_options(kCoordinatorIndex, 400, &proxy);
  options.data_nodes.resize(1);
  TestNode coordinator(options);
  EXPECT_THAT(coordinator.wait_for(&TestNode::failures)[0], HasSubstr("did not answer within"));
  lock.unlock();
  coordinator.wait_for(&TestNode::connections);
}

TEST_P(MeshTest, SenderNoticesALostMessageOnAnIdleConnection) {
  TestNode receiver(make_options(0, 400));
  Proxy proxy(endpoints_[0].port);
  TestNode sender(make_options(1, 400, &proxy));
  receiver.wait_for(&TestNode::connections);
  sender.wait_for(&TestNode::connections);
  proxy.is_discarding = true;
  sender.mesh->send({.destination = {0}, .payload = "lost"});
  EXPECT_THAT(sender.wait_for(&TestNode::disconnections)[0], HasSubstr("mpp.peer_timeout"));
}

TEST_P(MeshTest, VerificationClosesAnIdleConnectionThatIsBroken) {
  TestNode receiver(make_options(0));
  Proxy proxy(endpoints_[0].port);
  TestNode sender(make_options(1, 400, &proxy));
  sender.wait_for(&TestNode::connections);
  proxy.is_discarding = true;
  auto& mesh = dynamic_cast<TcpMesh&>(*sender.mesh);
  asio::post(mesh.get_io_context(), [&mesh] { mesh.verify_connections({0}); });
  sender.wait_for(&TestNode::disconnections);
}

TEST_P(MeshTest, MessageWaitsForADataNodeThatStartsLater) {
  TestNode sender(make_options(1));
  sender.wait_for(&TestNode::failures);
  sender.mesh->send({.destination = {0}, .payload = "early"});
  TestNode receiver(make_options(0));
  EXPECT_EQ(receiver.wait_for(&TestNode::messages)[0].payload, "early");
}

TEST_P(MeshTest, DelayedRowsLeaveWithAFlushOrWithALaterMessage) {
  TestNode receiver(make_options(0));
  TestNode sender(make_options(1));
  sender.wait_for(&TestNode::connections);
  SendDelay delay;
  const auto send_rows = [&](std::string payload) {
    const SendDelay::Scope scope(&delay);
    sender.mesh->send(
        {.destination = {0}, .channel = Channel::kStreamData, .payload = std::move(payload)});
  };
  EXPECT_TRUE(delay.set_max_delay(std::chrono::hours(1)).empty());

  send_rows("first");
  sender.mesh->send({.destination = {0}, .payload = "control"});
  EXPECT_THAT(receiver.wait_for(&TestNode::messages, 2),
              testing::Contains(testing::Field(&Message::payload, "first")));

  send_rows("second");
  SendDelay::Connections connections = delay.set_max_delay({});
  EXPECT_FALSE(connections.empty());
  flush_connections(connections);
  EXPECT_EQ(receiver.wait_for(&TestNode::messages, 3)[2].payload, "second");

  EXPECT_TRUE(delay.set_max_delay(std::chrono::hours(1)).empty());
  send_rows(std::string(100'000, 'x'));
  EXPECT_TRUE(delay.set_max_delay({}).empty());
  EXPECT_EQ(receiver.wait_for(&TestNode::messages, 4)[3].payload.size(), 100'000U);
}

TEST_P(MeshTest, MessageToAnAbsentDataNodeIsReportedAsLost) {
  TestNode sender(make_options(0, 100));
  sender.mesh->send({.destination = {1}, .payload = "lost"});
  EXPECT_THAT(sender.wait_for(&TestNode::disconnections)[0], HasSubstr("has not connected"));
}

TEST_P(MeshTest, ConfigurationErrorsNameTheirCause) {
  TestNode node(make_options(0));
  MeshOptions options = make_options(kCoordinatorIndex);
  options.secret += '!';
  EXPECT_THAT(get_handshake_failure(options), HasSubstr("another cluster secret"));

  options = make_options(kCoordinatorIndex);
  std::swap(options.data_nodes[0], options.data_nodes[1]);
  EXPECT_THAT(get_handshake_failure(options), HasSubstr("is data node 0, but data node 1 was"));

  EXPECT_THAT([&] { TestNode(make_options(0)); },
              testing::ThrowsMessage<Error>(HasSubstr("Address already in use")));
}

// During a resize, the nodes learn of the new node list at different times.
TEST_P(MeshTest, PeersMayHaveNodeListsOfDifferentLengths) {
  TestNode node(make_options(0));
  MeshOptions options = make_options(kCoordinatorIndex);
  options.data_nodes.pop_back();
  TestNode coordinator(options);
  EXPECT_THAT(node.wait_for(&TestNode::connections), testing::ElementsAre(kCoordinatorIndex));
}

TEST_P(MeshTest, WrongVersionNamesBothVersions) {
  reservations_.front().listen();
  TestNode peer(make_options(1));
  tcp::socket socket = reservations_.front().accept();
  std::string hello(kHelloBytes, '\0');
  asio::read(socket, asio::buffer(hello));
  hello[4] = hello[kHelloBytes - 4] = 99;
  asio::write(socket, asio::buffer(hello));
  EXPECT_THAT(peer.wait_for(&TestNode::failures)[0], HasSubstr("protocol version 99"));
}

TEST_P(MeshTest, PeersConnectOnlyIfTheirVersionRangesOverlap) {
  MeshOptions node_options = make_options(0);
  node_options.versions = {7, 8};
  TestNode node(node_options);
  const std::vector<std::pair<ClusterVersionRange, std::string>> cases = {
      {{6, 7}, ""},
      {{8, 9}, ""},
      {{6, 9}, ""},
      {{6, 6}, "needs protocol version 7"},
      {{9, 10}, "at most protocol version 8"}};
  for (const auto& [versions, expected_error] : cases) {
    MeshOptions options = make_options(1);
    options.versions = versions;
    TestNode peer(options);
    if (expected_error.empty()) {
      EXPECT_EQ(peer.wait_for(&TestNode::connections)[0], 0);
    } else {
      EXPECT_THAT(peer.wait_for(&TestNode::failures)[0], HasSubstr(expected_error));
    }
  }
}

TEST_P(MeshTest, RandomAndSilentClientsGetNothingAndBlockNobody) {
  TestNode node(make_options(0));
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 50; ++iteration) {
    tcp::socket socket = connect_raw_socket();
    std::string bytes(kHelloBytes, '\0');
    asio::read(socket, asio::buffer(bytes));
    // A valid greeting of the coordinator, followed by a random proof.
    bytes[8] = bytes[9] = '\xFF';
    for (int index = 0; index < 32; ++index) bytes += static_cast<char>(random());
    if (iteration % 2 == 0) bytes[random() % 11] = static_cast<char>(random());
    asio::write(socket, asio::buffer(bytes));
    EXPECT_EQ(read_until_closed(socket).find_first_not_of('\0'), std::string::npos);
  }
  std::vector<tcp::socket> silent_sockets;
  for (int index = 0; index < 100; ++index) silent_sockets.push_back(connect_raw_socket());
  EXPECT_LE(read_until_closed(silent_sockets.front()).size(), kHelloBytes);

  TestNode coordinator(make_options(kCoordinatorIndex));
  EXPECT_THAT(node.wait_for(&TestNode::connections), testing::ElementsAre(kCoordinatorIndex));
}

INSTANTIATE_TEST_SUITE_P(PlainAndEncrypted, MeshTest, testing::Bool());

}  // namespace
}  // namespace mpp
