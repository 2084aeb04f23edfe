#include "network/stream.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <map>
#include <optional>

#include "common/error.h"
#include "common/mutex.h"
#include "common/serialization.h"

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxWindowBytes = size_t{2} << 20;

enum class StreamEvent : uint8_t {
  kPayload,
  kLastPayload,
  kEnd,
  // The payload of these two is a list of RelayedMessage.
  kBundleToRelay,
  kBundleFromRelay,
  kCredit,
  kReceiverClosed,
};

// Ends every stream message, so that a payload is sent and received without being moved.
struct Trailer {
  static constexpr size_t kFixedFieldCount = 4;
  ExchangeId exchange_id;
  StreamEvent event = StreamEvent::kPayload;
  // In this message.
  uint64_t row_count = 0;
  // Since the start of the stream: the rows sent, or for kCredit the bytes that may be sent. For
  // kBundleToRelay, the size of the relay group.
  uint64_t total = 0;
};

// The only message of a stream between two data nodes.
struct RelayedMessage {
  NodeIndex sender = 0;
  NodeIndex receiver = 0;
  Trailer trailer;
  std::string payload;
};
using Bundle = std::vector<RelayedMessage>;

Trailer read_trailer(const Message& message) {
  const std::string_view bytes = message.payload;
  const auto trailer = deserialize<Trailer>(
      bytes.substr(bytes.size() - std::min(bytes.size(), kStreamTrailerBytes)));
  if (trailer.event > StreamEvent::kReceiverClosed) {
    throw_error(sqlstate::kProtocolViolation, "received a stream message of unknown kind {}",
                static_cast<int>(trailer.event));
  }
  return trailer;
}

// The trailer counts, so that empty payloads are bounded too.
uint64_t get_credit_cost(const std::string& payload) {
  return payload.size() + kStreamTrailerBytes;
}

using Key = std::pair<uint64_t, uint64_t>;
Key make_key(QueryId id) { return {id.session_id, id.sequence}; }
Key make_key(const Address& address) { return {address.node_index, address.session_id}; }

struct OutboundStream {
  uint64_t granted_bytes = 0;
  uint64_t sent_bytes = 0;
  uint64_t row_count = 0;
  bool is_ended = false;
  bool is_receiver_closed = false;
};

struct InboundStream {
  uint64_t consumed_bytes = 0;
  // 0 until the first grant.
  uint64_t granted_bytes = 0;
  // The part of the window that exceeds the initial one, and is taken from the budget.
  size_t reserved_bytes = 0;
  size_t queued_payload_count = 0;
  uint64_t row_count = 0;
  bool is_ended = false;
};

struct QueuedPayload {
  Address sender;
  // Empty if `load_bytes` is set.
  std::string bytes;
  uint64_t credit_cost = 0;
  PayloadLoader load_bytes;
};

// One side's wake callback, which is due only after a call has returned kBlocked.
struct Waiter {
  WakeCallback wake;
  bool is_blocked = false;

  WakeCallback take_due_callback() { return std::exchange(is_blocked, false) ? wake : nullptr; }
};

// Both ends of one exchange in this process. Streams are created by their first use.
struct Exchange {
  explicit Exchange(ExchangeId exchange_id, bool is_closed = false)
      : id(exchange_id), is_query_closed(is_closed) {}

  ExchangeId id;
  bool is_query_closed;

  absl::flat_hash_map<Key, OutboundStream> outbound_streams;
  Waiter sender;

  // One bundle for each member of the relay group, until the sender finishes.
  std::vector<Bundle> unsent_bundles;
  // What this process has received as a relay, by receiver, until it has a bundle of each member.
  std::map<NodeIndex, Bundle> bundles_to_forward;
  size_t received_bundle_count = 0;

  absl::flat_hash_map<Key, InboundStream> inbound_streams;
  std::deque<QueuedPayload> payloads;
  // No payload was consumed since the last call of evict_idle_payloads().
  bool is_receiver_idle = false;
  size_t sender_count = 0;
  size_t ended_sender_count = 0;
  bool is_receiver_closed = false;
  // The receiver waits for particular senders, so every end marker wakes it.
  bool is_receiver_selective = false;
  std::optional<ErrorInfo> error;
  Waiter receiver;
};

struct Query {
  absl::flat_hash_map<uint32_t, std::shared_ptr<Exchange>> exchanges;
  // Set while only messages, and no open_* call, have named the query.
  std::optional<Clock::time_point> first_message_time;
};

// One mutex guards all state. Messages are sent and callbacks run after it is released; that keeps
// the order that matters, because credit is cumulative and end markers follow completed sends.
class CreditStreamManager : public StreamManager {
 public:
  CreditStreamManager(Transport& transport, StreamOptions options)
      : transport_(transport), options_(options) {}

  void open_query(QueryId query_id) override {
    const MutexLock lock(mutex_);
    if (!is_closed(make_key(query_id))) queries_[make_key(query_id)].first_message_time.reset();
  }

  std::unique_ptr<StreamSender> open_sender(ExchangeId id, std::vector<Address> receivers,
                                            WakeCallback wake,
                                            std::span<const NodeIndex> relay_group) override {
    const MutexLock lock(mutex_);
    auto exchange = open_exchange(id);
    exchange->sender.wake = std::move(wake);
    exchange->unsent_bundles.resize(relay_group.size());
    return std::make_unique<Sender>(*this, std::move(exchange), std::move(receivers), relay_group);
  }

  std::unique_ptr<StreamReceiver> open_receiver(ExchangeId id, std::vector<Address> senders,
                                                WakeCallback wake) override {
    const MutexLock lock(mutex_);
    auto exchange = open_exchange(id);
    exchange->receiver.wake = std::move(wake);
    exchange->sender_count = senders.size();
    return std::make_unique<Receiver>(*this, std::move(exchange), std::move(senders));
  }

  void handle_message(Message message) override {
    const Trailer trailer = read_trailer(message);
    message.payload.resize(message.payload.size() - kStreamTrailerBytes);
    deliver(message.source, trailer, std::move(message.payload));
  }

  void close_query(QueryId query_id) override {
    // Destroyed after the lock is released, because wake callbacks may own streams.
    std::vector<WakeCallback> callbacks;
    const MutexLock lock(mutex_);
    remove_query(make_key(query_id), callbacks);
    if (const auto now = Clock::now(); now >= next_expiry_time_) {
      next_expiry_time_ = now + options_.early_message_timeout / 4;
      std::vector<Key> expired_keys;
      for (const auto& [key, query] : queries_) {
        if (query.first_message_time.value_or(now) + options_.early_message_timeout < now) {
          expired_keys.push_back(key);
        }
      }
      for (const Key& key : expired_keys) remove_query(key, callbacks);
    }
  }

  void evict_idle_payloads(QueryId query_id,
                           absl::FunctionRef<PayloadLoader(std::string)> store_payload) override {
    const MutexLock lock(mutex_);
    const auto query = queries_.find(make_key(query_id));
    if (query == queries_.end()) return;
    for (const auto& [plan_node_id, exchange] : query->second.exchanges) {
      if (!std::exchange(exchange->is_receiver_idle, true)) continue;
      for (QueuedPayload& payload : exchange->payloads) {
        if (payload.load_bytes) continue;
        buffered_bytes_ -= payload.bytes.size();
        payload.load_bytes = store_payload(std::exchange(payload.bytes, {}));
      }
    }
  }

  size_t get_buffered_bytes() const override {
    const MutexLock lock(mutex_);
    return buffered_bytes_;
  }

 private:
  class Sender : public StreamSender {
   public:
    Sender(CreditStreamManager& manager, std::shared_ptr<Exchange> exchange,
           std::vector<Address> receivers, std::span<const NodeIndex> relay_group)
        : manager_(manager),
          exchange_(std::move(exchange)),
          receivers_(std::move(receivers)),
          relay_group_(relay_group.begin(), relay_group.end()) {}
    ~Sender() override {
      WakeCallback wake;
      const MutexLock lock(manager_.mutex_);
      wake.swap(exchange_->sender.wake);
    }

    SendResult send(size_t receiver_index, std::string& payload, uint32_t row_count,
                    bool is_last) override {
      return manager_.send_payload(*exchange_, receivers_.at(receiver_index), payload, row_count,
                                   is_last);
    }
    bool is_blocked(size_t receiver_index) override {
      const MutexLock lock(manager_.mutex_);
      check_query_is_open(*exchange_);
      return manager_.await_credit(
          *exchange_, exchange_->outbound_streams[make_key(receivers_.at(receiver_index))]);
    }
    void finish() override {
      for (const Address& receiver : receivers_) manager_.send_end_marker(*exchange_, receiver);
      manager_.send_bundles(*exchange_, relay_group_);
    }
    bool is_relaying() override {
      const MutexLock lock(manager_.mutex_);
      check_query_is_open(*exchange_);
      return exchange_->sender.is_blocked = exchange_->received_bundle_count < relay_group_.size();
    }
    bool is_receiver_closed(size_t receiver_index) const override {
      const MutexLock lock(manager_.mutex_);
      return exchange_->outbound_streams[make_key(receivers_.at(receiver_index))]
          .is_receiver_closed;
    }

   private:
    CreditStreamManager& manager_;
    const std::shared_ptr<Exchange> exchange_;
    const std::vector<Address> receivers_;
    const std::vector<NodeIndex> relay_group_;
  };

  class Receiver : public StreamReceiver {
   public:
    Receiver(CreditStreamManager& manager, std::shared_ptr<Exchange> exchange,
             std::vector<Address> senders)
        : manager_(manager), exchange_(std::move(exchange)), senders_(std::move(senders)) {}
    ~Receiver() override { manager_.close_receiver(*exchange_, std::move(senders_)); }

    ReceiveResult receive(std::string& payload) override {
      return manager_.receive_payload(*exchange_, nullptr, payload);
    }
    ReceiveResult receive_from(size_t sender_index, std::string& payload) override {
      return manager_.receive_payload(*exchange_, &senders_.at(sender_index), payload);
    }

   private:
    CreditStreamManager& manager_;
    const std::shared_ptr<Exchange> exchange_;
    std::vector<Address> senders_;
  };

  [[nodiscard]] bool is_closed(const Key& query_key) const MPP_REQUIRES(mutex_) {
    return closed_queries_.contains(query_key) || older_closed_queries_.contains(query_key);
  }

  // Returns null if the query is closed.
  std::shared_ptr<Exchange> find_exchange(ExchangeId id, bool is_opening) MPP_REQUIRES(mutex_) {
    const Key key = make_key(id.query_id);
    auto entry = queries_.find(key);
    if (entry == queries_.end()) {
      if (is_closed(key)) return nullptr;
      entry = queries_.try_emplace(key).first;
      if (!is_opening) entry->second.first_message_time = Clock::now();
    }
    if (is_opening) entry->second.first_message_time.reset();
    auto& exchange = entry->second.exchanges[id.plan_node_id];
    if (!exchange) exchange = std::make_shared<Exchange>(id);
    return exchange;
  }

  std::shared_ptr<Exchange> open_exchange(ExchangeId id) MPP_REQUIRES(mutex_) {
    auto exchange = find_exchange(id, true);
    return exchange ? exchange : std::make_shared<Exchange>(id, true);
  }

  void remove_query(const Key& key, std::vector<WakeCallback>& callbacks) MPP_REQUIRES(mutex_) {
    if (const auto entry = queries_.extract(key)) {
      for (const auto& [plan_node_id, exchange] : entry.mapped().exchanges) {
        exchange->is_query_closed = true;
        discard_input(*exchange);
        callbacks.push_back(std::exchange(exchange->sender.wake, {}));
        callbacks.push_back(std::exchange(exchange->receiver.wake, {}));
      }
    }
    if (closed_queries_.size() >= options_.closed_query_count) {
      older_closed_queries_ = std::exchange(closed_queries_, {});
    }
    closed_queries_.insert(key);
  }

  void discard_input(Exchange& exchange) MPP_REQUIRES(mutex_) {
    exchange.is_receiver_closed = true;
    for (const QueuedPayload& payload : exchange.payloads) buffered_bytes_ -= payload.bytes.size();
    exchange.payloads.clear();
    for (auto& [key, stream] : exchange.inbound_streams) set_reservation(stream, 0);
  }

  void set_reservation(InboundStream& stream, size_t byte_count) MPP_REQUIRES(mutex_) {
    reserving_stream_count_ += (byte_count > 0) - (stream.reserved_bytes > 0);
    reserved_bytes_ += byte_count - std::exchange(stream.reserved_bytes, byte_count);
  }

  // Returns true, and requests a wake-up, if the stream is open and has no credit.
  bool await_credit(Exchange& exchange, const OutboundStream& stream) const MPP_REQUIRES(mutex_) {
    if (stream.is_receiver_closed ||
        stream.sent_bytes < std::max<uint64_t>(stream.granted_bytes, options_.initial_window_bytes))
      return false;
    return exchange.sender.is_blocked = true;
  }

  // Returns the stream's new total credit, or 0 if it needs none now. Credit is sent only once half
  // of the window is consumed, so a short stream causes no message. The window grows while the
  // consumer keeps up with the sender, up to a fair share of the budget.
  uint64_t renew_credit(InboundStream& stream, uint64_t payload_cost) MPP_REQUIRES(mutex_) {
    const size_t initial_window = options_.initial_window_bytes;
    const size_t window = initial_window + stream.reserved_bytes;
    const uint64_t granted_bytes = std::max<uint64_t>(stream.granted_bytes, initial_window);
    if (granted_bytes > stream.consumed_bytes + window / 2) return 0;

    const size_t desired_bytes = stream.queued_payload_count == 0
                                     ? std::max<size_t>(2 * window, 4 * payload_cost)
                                     : stream.reserved_bytes;
    const size_t fair_share = options_.budget_bytes / 2 / (reserving_stream_count_ + 1);
    const size_t available_bytes = options_.budget_bytes - reserved_bytes_ + stream.reserved_bytes;
    // Up to half of the previous window is still granted.
    set_reservation(
        stream, std::max(stream.reserved_bytes / 2,
                         std::min({desired_bytes, fair_share, available_bytes, kMaxWindowBytes})));
    stream.granted_bytes = stream.consumed_bytes + initial_window + stream.reserved_bytes;
    return stream.granted_bytes;
  }

  // Returns whether the receiver can now make progress.
  bool accept_data(Exchange& exchange, const Address& sender, const Trailer& trailer,
                   std::string payload) MPP_REQUIRES(mutex_) {
    InboundStream& stream = exchange.inbound_streams[make_key(sender)];
    stream.row_count += trailer.row_count;
    const bool is_end = trailer.event != StreamEvent::kPayload;
    if (stream.is_ended || (is_end && stream.row_count != trailer.total)) {
      exchange.error = ErrorInfo{
          std::string(sqlstate::kProtocolViolation),
          fmt::format("the stream of exchange {} from node {} is incomplete: {} rows were sent, "
                      "but {} were received",
                      exchange.id.plan_node_id, sender.node_index, trailer.total,
                      stream.row_count)};
      return true;
    }
    if (trailer.event != StreamEvent::kEnd) {
      ++stream.queued_payload_count;
      buffered_bytes_ += payload.size();
      const uint64_t credit_cost = get_credit_cost(payload);
      exchange.payloads.push_back({sender, std::move(payload), credit_cost});
    }
    if (is_end) {
      stream.is_ended = true;
      ++exchange.ended_sender_count;
      if (stream.queued_payload_count == 0) set_reservation(stream, 0);
    }
    return exchange.is_receiver_selective || !exchange.payloads.empty() ||
           exchange.ended_sender_count == exchange.sender_count;
  }

  // Moves the last message of `stream` into a bundle if it is the only one, and small.
  bool try_add_to_bundle(Exchange& exchange, const OutboundStream& stream, const Address& receiver,
                         const Trailer& trailer, std::string& payload) const MPP_REQUIRES(mutex_) {
    std::vector<Bundle>& bundles = exchange.unsent_bundles;
    if (bundles.empty() || stream.sent_bytes > 0 || payload.size() > options_.max_relayed_bytes)
      return false;
    bundles[receiver.node_index % bundles.size()].push_back(
        {.receiver = receiver.node_index,
         .trailer = trailer,
         .payload = std::exchange(payload, {})});
    return true;
  }

  // The following methods take mutex_.

  void send_bundles(Exchange& exchange, std::span<const NodeIndex> relay_group) {
    MutexLock lock(mutex_);
    if (exchange.is_query_closed) return;
    const std::vector<Bundle> bundles = std::exchange(exchange.unsent_bundles, {});
    lock.unlock();
    for (size_t index = 0; index < bundles.size(); ++index) {
      transmit({relay_group[index]}, {exchange.id, StreamEvent::kBundleToRelay, 0, bundles.size()},
               serialize(bundles[index]));
    }
  }

  void relay_bundle(NodeIndex sender, const Trailer& trailer, Bundle bundle) {
    MutexLock lock(mutex_);
    const auto exchange = find_exchange(trailer.exchange_id, false);
    if (!exchange) return;
    for (RelayedMessage& message : bundle) {
      message.sender = sender;
      exchange->bundles_to_forward[message.receiver].push_back(std::move(message));
    }
    if (++exchange->received_bundle_count != trailer.total) return;
    const auto bundles = std::exchange(exchange->bundles_to_forward, {});
    const WakeCallback wake = exchange->sender.take_due_callback();
    lock.unlock();
    for (const auto& [receiver, messages] : bundles) {
      transmit({receiver}, {exchange->id, StreamEvent::kBundleFromRelay}, serialize(messages));
    }
    if (wake) wake();
  }

  void deliver(const Address& source, const Trailer& trailer, std::string payload) {
    if (trailer.event == StreamEvent::kBundleToRelay) {
      relay_bundle(source.node_index, trailer, deserialize<Bundle>(payload));
    } else if (trailer.event == StreamEvent::kBundleFromRelay) {
      for (RelayedMessage& message : deserialize<Bundle>(payload))
        deliver_to_stream({message.sender}, message.trailer, std::move(message.payload));
    } else {
      deliver_to_stream(source, trailer, std::move(payload));
    }
  }

  void deliver_to_stream(const Address& source, const Trailer& trailer, std::string payload) {
    WakeCallback wake;
    {
      const MutexLock lock(mutex_);
      const auto exchange = find_exchange(trailer.exchange_id, false);
      if (!exchange) return;
      Waiter* waiter = &exchange->sender;
      if (trailer.event >= StreamEvent::kCredit) {
        OutboundStream& stream = exchange->outbound_streams[make_key(source)];
        stream.granted_bytes = std::max(stream.granted_bytes, trailer.total);
        if (trailer.event == StreamEvent::kReceiverClosed) {
          stream.is_receiver_closed = true;
          waiter->is_blocked = true;
        }
      } else {
        if (exchange->is_receiver_closed) return;
        if (!accept_data(*exchange, source, trailer, std::move(payload))) return;
        waiter = &exchange->receiver;
      }
      wake = waiter->take_due_callback();
    }
    if (wake) wake();
  }

  void transmit(const Address& destination, const Trailer& trailer, std::string payload) {
    if (transport_.is_local(destination)) return deliver(destination, trailer, std::move(payload));
    payload += serialize(trailer);
    transport_.send({.destination = destination,
                     .channel = trailer.event >= StreamEvent::kCredit ? Channel::kStreamCredit
                                                                      : Channel::kStreamData,
                     .payload = std::move(payload)});
  }

  SendResult send_payload(Exchange& exchange, const Address& receiver, std::string& payload,
                          uint32_t row_count, bool is_last) {
    Trailer trailer{exchange.id, is_last ? StreamEvent::kLastPayload : StreamEvent::kPayload,
                    row_count};
    {
      const MutexLock lock(mutex_);
      check_query_is_open(exchange);
      OutboundStream& stream = exchange.outbound_streams[make_key(receiver)];
      if (stream.is_receiver_closed) return SendResult::kReceiverClosed;
      if (await_credit(exchange, stream)) return SendResult::kBlocked;
      trailer.total = stream.row_count += row_count;
      stream.is_ended = is_last;
      if (is_last && try_add_to_bundle(exchange, stream, receiver, trailer, payload))
        return SendResult::kSent;
      stream.sent_bytes += get_credit_cost(payload);
    }
    transmit(receiver, trailer, std::exchange(payload, {}));
    return SendResult::kSent;
  }

  void send_end_marker(Exchange& exchange, const Address& receiver) {
    Trailer trailer{exchange.id, StreamEvent::kEnd};
    {
      const MutexLock lock(mutex_);
      OutboundStream& stream = exchange.outbound_streams[make_key(receiver)];
      if (exchange.is_query_closed || stream.is_receiver_closed) return;
      if (std::exchange(stream.is_ended, true)) return;
      trailer.total = stream.row_count;
      if (std::string payload; try_add_to_bundle(exchange, stream, receiver, trailer, payload))
        return;
    }
    transmit(receiver, trailer, {});
  }

  // Takes a payload of `selected_sender`, or of any sender if that is null.
  ReceiveResult receive_payload(Exchange& exchange, const Address* selected_sender,
                                std::string& payload) {
    QueuedPayload taken;
    uint64_t credit = 0;
    {
      const MutexLock lock(mutex_);
      check_query_is_open(exchange);
      if (exchange.error) throw Error(*exchange.error);
      exchange.is_receiver_selective = selected_sender != nullptr;
      const auto message = std::ranges::find_if(exchange.payloads, [&](const auto& queued) {
        return selected_sender == nullptr || make_key(queued.sender) == make_key(*selected_sender);
      });
      if (message == exchange.payloads.end()) {
        const bool is_ended = selected_sender != nullptr
                                  ? exchange.inbound_streams[make_key(*selected_sender)].is_ended
                                  : exchange.ended_sender_count >= exchange.sender_count;
        if (is_ended) return ReceiveResult::kFinished;
        exchange.receiver.is_blocked = true;
        return ReceiveResult::kBlocked;
      }
      taken = std::move(*message);
      exchange.payloads.erase(message);
      exchange.is_receiver_idle = false;
      buffered_bytes_ -= taken.bytes.size();
      InboundStream& stream = exchange.inbound_streams[make_key(taken.sender)];
      --stream.queued_payload_count;
      stream.consumed_bytes += taken.credit_cost;
      if (!stream.is_ended) {
        credit = renew_credit(stream, taken.credit_cost);
      } else if (stream.queued_payload_count == 0) {
        set_reservation(stream, 0);
      }
    }
    if (credit > 0) transmit(taken.sender, {exchange.id, StreamEvent::kCredit, 0, credit}, {});
    payload = taken.load_bytes ? taken.load_bytes() : std::move(taken.bytes);
    return ReceiveResult::kPayload;
  }

  void close_receiver(Exchange& exchange, std::vector<Address> senders) {
    WakeCallback wake;
    {
      const MutexLock lock(mutex_);
      wake.swap(exchange.receiver.wake);
      discard_input(exchange);
      std::erase_if(senders, [&](const Address& sender) {
        return exchange.inbound_streams[make_key(sender)].is_ended;
      });
    }
    for (const Address& sender : senders) {
      transmit(sender, {exchange.id, StreamEvent::kReceiverClosed}, {});
    }
  }

  // Reporting a closed receiver or an end instead could let a truncated result pass as complete.
  static void check_query_is_open(const Exchange& exchange) {
    if (exchange.is_query_closed) {
      throw_error(sqlstate::kQueryCanceled, "exchange {} was used after its query was closed",
                  exchange.id.plan_node_id);
    }
  }

  Transport& transport_;
  const StreamOptions options_;
  mutable Mutex mutex_;
  absl::flat_hash_map<Key, Query> queries_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<Key> closed_queries_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<Key> older_closed_queries_ ABSL_GUARDED_BY(mutex_);
  Clock::time_point next_expiry_time_ ABSL_GUARDED_BY(mutex_);
  size_t reserved_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t reserving_stream_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t buffered_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace

QueryId get_stream_query_id(const Message& message) {
  return read_trailer(message).exchange_id.query_id;
}

std::unique_ptr<StreamManager> StreamManager::create(Transport& transport, StreamOptions options) {
  return std::make_unique<CreditStreamManager>(transport, options);
}

}  // namespace mpp
