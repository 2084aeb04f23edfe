#include "network/stream.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "common/error.h"
#include "common/serialization.h"

namespace mpp {
namespace {

constexpr ExchangeId kExchangeId{{7, 1}, 3};

// Stream managers whose messages wait in one queue per source, destination and channel.
class SimulatedNetwork {
 public:
  SimulatedNetwork(NodeIndex node_count, StreamOptions options) {
    for (NodeIndex index = 0; index < node_count; ++index) {
      addresses.push_back({index});
      managers.push_back(StreamManager::create(transports_.emplace_back(*this, index), options));
    }
  }

  // Delivers the first message of one of the queues. Returns false if all are empty.
  bool deliver_message(uint64_t choice = 0) {
    if (queues.empty()) return false;
    const auto queue = std::next(queues.begin(), static_cast<long>(choice % queues.size()));
    Message message = std::move(queue->second.front());
    queue->second.pop_front();
    if (queue->second.empty()) queues.erase(queue);
    managers[message.destination.node_index]->handle_message(std::move(message));
    return true;
  }

  void deliver_all_messages() {
    while (deliver_message()) {
    }
  }

  std::unique_ptr<StreamSender> open_sender(ExchangeId id = kExchangeId) {
    return managers[0]->open_sender(id, {addresses[1]}, [] {});
  }
  std::unique_ptr<StreamReceiver> open_receiver(ExchangeId id = kExchangeId) {
    return managers[1]->open_receiver(id, {addresses[0]}, [] {});
  }

  std::map<std::tuple<NodeIndex, NodeIndex, Channel>, std::deque<Message>> queues;
  size_t message_count = 0;
  std::vector<Address> addresses;
  std::vector<std::unique_ptr<StreamManager>> managers;

 private:
  struct QueueTransport : Transport {
    QueueTransport(SimulatedNetwork& owner, NodeIndex index) : network(owner), node_index(index) {}
    void send(Message message) override {
      message.source = {node_index};
      ++network.message_count;
      network.queues[{node_index, message.destination.node_index, message.channel}].push_back(
          std::move(message));
    }
    // Half of the nodes bypass the transport for their own streams.
    bool is_local(const Address& address) const override {
      return address.node_index == node_index && node_index % 2 == 0;
    }
    SimulatedNetwork& network;
    NodeIndex node_index;
  };

  std::deque<QueueTransport> transports_;
};

SendResult send_text(StreamSender& sender, std::string payload, bool is_last = false) {
  return sender.send(0, payload, 1, is_last);
}

// An all-to-all exchange under a random schedule. A blocked task runs again only after its wake
// callback, so a lost wakeup or a lost credit shows as a task that never ends.
class ExchangeSimulation {
 public:
  explicit ExchangeSimulation(uint64_t seed)
      : random_(seed),
        node_count_(1 + random_() % 5),
        options_{.budget_bytes = size_t{1} << random_() % 16,
                 .initial_window_bytes = size_t{1} << random_() % 12,
                 .max_relayed_bytes = random_() % kMaxPayloadSize},
        network_(node_count_, options_),
        nodes_(node_count_),
        relay_group_size_(random_() % 2 * (random_() % 4)) {
    for (Node& node : nodes_) {
      node.remaining_send_count = random_() % (random_() % 2 == 0 ? 3 : 200);
      if (random_() % 4 == 0) node.receive_limit = random_() % 20;
    }
  }

  void run() {
    while (!network_.queues.empty() || std::ranges::any_of(nodes_, [](const Node& node) {
      return node.is_sender_runnable || node.is_receiver_runnable;
    })) {
      const NodeIndex index = random_() % node_count_;
      const uint64_t action = random_() % 4;
      if (action == 0 && nodes_[index].is_sender_runnable) step_sender(index);
      // Node 0 is a slow consumer.
      if (action == 1 && nodes_[index].is_receiver_runnable && (index > 0 || random_() % 8 == 0)) {
        step_receiver(index);
      }
      if (action >= 2) network_.deliver_message(random_());
      ASSERT_LE(
          network_.managers[index]->get_buffered_bytes(),
          options_.budget_bytes + node_count_ * (options_.initial_window_bytes + kMaxPayloadSize));
    }
    for (NodeIndex index = 0; index < node_count_; ++index) {
      const Node& node = nodes_[index];
      ASSERT_TRUE(node.is_sender_done && node.is_receiver_done) << "node " << index << " hangs";
      if (node.receive_limit == SIZE_MAX) {
        ASSERT_EQ(node.received_payloads, node.expected_payloads);
      }
      ASSERT_EQ(network_.managers[index]->get_buffered_bytes(), 0);
    }
  }

 private:
  static constexpr size_t kMaxPayloadSize = 600;

  struct Node {
    std::unique_ptr<StreamSender> sender;
    std::unique_ptr<StreamReceiver> receiver;
    bool is_sender_runnable = true, is_receiver_runnable = true;
    bool is_sender_done = false, is_receiver_done = false;
    size_t remaining_send_count = 0;
    size_t destination_index = 0;
    size_t receive_limit = SIZE_MAX;
    std::multiset<std::string> expected_payloads, received_payloads;
  };

  void step_sender(NodeIndex index) {
    Node& node = nodes_[index];
    if (!node.sender) {
      std::vector<NodeIndex> relay_group;
      for (NodeIndex member = 0; member < node_count_ && relay_group_size_ > 0; ++member) {
        if (member / relay_group_size_ == index / relay_group_size_) relay_group.push_back(member);
      }
      node.sender = network_.managers[index]->open_sender(
          kExchangeId, network_.addresses, [&node] { node.is_sender_runnable = true; },
          relay_group);
    }
    if (node.remaining_send_count == 0) {
      node.sender->finish();
      node.is_sender_runnable = false;
      if (node.sender->is_relaying()) return;
      node.sender.reset();
      node.is_sender_done = true;
      return;
    }
    const std::string content(random_() % kMaxPayloadSize, static_cast<char>(random_()));
    std::string payload = content;
    const SendResult result =
        node.sender->send(node.destination_index, payload, 3, node.remaining_send_count == 1);
    if (result == SendResult::kBlocked) {
      node.is_sender_runnable = false;
      return;
    }
    if (result == SendResult::kSent)
      nodes_[node.destination_index].expected_payloads.insert(content);
    --node.remaining_send_count;
    // Skewed toward the slow consumer.
    node.destination_index = random_() % 2 * (random_() % node_count_);
  }

  void step_receiver(NodeIndex index) {
    Node& node = nodes_[index];
    if (!node.receiver) {
      node.receiver = network_.managers[index]->open_receiver(
          kExchangeId, network_.addresses, [&node] { node.is_receiver_runnable = true; });
    }
    std::string payload;
    const ReceiveResult result = node.received_payloads.size() == node.receive_limit
                                     ? ReceiveResult::kFinished
                                     : node.receiver->receive(payload);
    node.is_receiver_runnable = result == ReceiveResult::kPayload;
    if (result == ReceiveResult::kPayload) node.received_payloads.insert(payload);
    if (result == ReceiveResult::kFinished) {
      node.receiver.reset();
      node.is_receiver_done = true;
    }
  }

  std::mt19937_64 random_;
  const NodeIndex node_count_;
  const StreamOptions options_;
  SimulatedNetwork network_;
  std::deque<Node> nodes_;
  const size_t relay_group_size_;
};

TEST(StreamTest, EveryScheduleDeliversAllRowsWithinTheBudget) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_NO_FATAL_FAILURE(ExchangeSimulation(seed).run());
  }
}

TEST(StreamTest, RelaysCombineTheShortStreamsOfAGroup) {
  constexpr NodeIndex kNodeCount = 64;
  constexpr NodeIndex kGroupSize = 8;
  SimulatedNetwork network(kNodeCount, {});
  for (NodeIndex index = 0; index < kNodeCount; ++index) {
    std::vector<NodeIndex> group(kGroupSize);
    std::iota(group.begin(), group.end(), index / kGroupSize * kGroupSize);
    const auto sender =
        network.managers[index]->open_sender(kExchangeId, network.addresses, [] {}, group);
    for (NodeIndex receiver = 0; receiver < kNodeCount; ++receiver) {
      std::string payload = fmt::format("{} to {}", index, receiver);
      ASSERT_EQ(sender->send(receiver, payload, 1, true), SendResult::kSent);
    }
    sender->finish();
  }
  network.deliver_all_messages();
  EXPECT_LE(network.message_count, kNodeCount * 2 * kGroupSize);
  for (NodeIndex index = 0; index < kNodeCount; ++index) {
    const auto receiver =
        network.managers[index]->open_receiver(kExchangeId, network.addresses, [] {});
    std::string payload;
    for (NodeIndex sender = 0; sender < kNodeCount; ++sender) {
      ASSERT_EQ(receiver->receive_from(sender, payload), ReceiveResult::kPayload);
      EXPECT_EQ(payload, fmt::format("{} to {}", sender, index));
    }
    EXPECT_EQ(receiver->receive(payload), ReceiveResult::kFinished);
  }
}

TEST(StreamTest, ShortStreamIsOneMessage) {
  SimulatedNetwork network(2, {});
  ASSERT_EQ(send_text(*network.open_sender(), "rows", true), SendResult::kSent);
  network.deliver_all_messages();
  auto receiver = network.open_receiver();
  std::string payload;
  EXPECT_EQ(receiver->receive(payload), ReceiveResult::kPayload);
  EXPECT_EQ(payload, "rows");
  EXPECT_EQ(receiver->receive(payload), ReceiveResult::kFinished);
  receiver.reset();
  EXPECT_EQ(network.message_count, 1);
}

TEST(StreamTest, LostPayloadIsAnError) {
  SimulatedNetwork network(2, {});
  const auto sender = network.open_sender();
  ASSERT_EQ(send_text(*sender, "lost"), SendResult::kSent);
  network.queues.clear();
  sender->finish();
  network.deliver_all_messages();
  std::string payload;
  EXPECT_THROW((void)network.open_receiver()->receive(payload), Error);
}

TEST(StreamTest, DestroyedSenderDoesNotEndItsStream) {
  SimulatedNetwork network(2, {});
  network.open_sender().reset();
  network.managers[0]->close_query(kExchangeId.query_id);
  network.deliver_all_messages();
  std::string payload;
  EXPECT_EQ(network.open_receiver()->receive(payload), ReceiveResult::kBlocked);
}

TEST(StreamTest, LateMessagesAreDropped) {
  SimulatedNetwork network(2, {});
  ASSERT_EQ(send_text(*network.open_sender(), "late"), SendResult::kSent);
  network.managers[1]->close_query(kExchangeId.query_id);
  network.deliver_all_messages();
  EXPECT_EQ(network.managers[1]->get_buffered_bytes(), 0);
}

TEST(StreamTest, MessagesOfAQueryThatNeverStartsExpire) {
  SimulatedNetwork network(2, {.early_message_timeout = std::chrono::milliseconds(0)});
  ASSERT_EQ(send_text(*network.open_sender(), "early"), SendResult::kSent);
  network.deliver_all_messages();
  EXPECT_EQ(network.managers[1]->get_buffered_bytes(), 5);
  network.managers[1]->close_query({8, 1});
  EXPECT_EQ(network.managers[1]->get_buffered_bytes(), 0);
  std::string payload;
  EXPECT_THROW((void)network.open_receiver()->receive(payload), Error);
}

TEST(StreamTest, MessagesOfARunningQueryNeverExpire) {
  SimulatedNetwork network(2, {.early_message_timeout = std::chrono::milliseconds(0)});
  network.managers[1]->open_query(kExchangeId.query_id);
  ASSERT_EQ(send_text(*network.open_sender(), "early"), SendResult::kSent);
  network.deliver_all_messages();
  network.managers[1]->close_query({8, 1});
  std::string payload;
  EXPECT_EQ(network.open_receiver()->receive(payload), ReceiveResult::kPayload);
}

TEST(StreamTest, StalledQueriesThatHoldTheBudgetDoNotStopOthers) {
  SimulatedNetwork network(2, {.budget_bytes = 10'000, .initial_window_bytes = 1});
  std::vector<std::unique_ptr<StreamReceiver>> stalled_receivers;
  for (uint64_t sequence = 1; sequence <= 100; ++sequence) {
    const ExchangeId id{{7, sequence}, 3};
    const auto sender = network.open_sender(id);
    const auto& receiver = stalled_receivers.emplace_back(network.open_receiver(id));
    std::string payload;
    for (int index = 0; index < 10; ++index) {
      ASSERT_EQ(send_text(*sender, std::string(100, 'x')), SendResult::kSent);
      network.deliver_all_messages();
      ASSERT_EQ(receiver->receive(payload), ReceiveResult::kPayload);
      network.deliver_all_messages();
    }
    while (send_text(*sender, std::string(100, 'x')) == SendResult::kSent) {
    }
  }
  network.deliver_all_messages();
  EXPECT_LE(network.managers[1]->get_buffered_bytes(), 10'000 + 100 * 100);
}

TEST(StreamTest, CorruptMessagesGiveAnErrorOrAreIgnored) {
  std::mt19937_64 random(1);
  int error_count = 0;
  for (int iteration = 0; iteration < 5000; ++iteration) {
    SimulatedNetwork network(2, {});
    ASSERT_EQ(send_text(*network.open_sender(), "rows", true), SendResult::kSent);
    std::string& bytes = network.queues.begin()->second.front().payload;
    bytes[random() % bytes.size()] = static_cast<char>(random());
    if (random() % 4 == 0) bytes.resize(random() % bytes.size());
    try {
      network.deliver_all_messages();
      std::string payload;
      (void)network.open_receiver()->receive(payload);
      ASSERT_LE(payload.size(), 4);
    } catch (const Error&) {
      ++error_count;
    }
  }
  EXPECT_GT(error_count, 0);
}

}  // namespace
}  // namespace mpp
